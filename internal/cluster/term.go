package cluster

import (
	"cmp"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
)

// Floor parts what a validator signs in two. Votes under it have a source of at most Source and a target below Target,
// and blocks a slot below Slot; those over it have at least each. So nothing under it conflicts with anything over it.
type Floor struct {
	Source duty.Epoch `json:"source" codec:"1,source"`
	Target duty.Epoch `json:"target" codec:"2,target"`
	Slot   duty.Slot  `json:"slot" codec:"3,slot"`
}

// Term is the time for which one sharing of a key is in office. Its zero value is for ever.
type Term struct {
	Generation uint32 // how often the key had been reshared
	Floor      Floor  // all that its shares sign lies over this,
	Ceiling    Floor  // and under this, if it is Capped
}

// Capped reports whether the term has an end.
func (t Term) Capped() bool { return t.Ceiling.Target != 0 }

// Over reports whether the term has ended before an epoch.
func (t Term) Over(e duty.Epoch) bool { return t.Capped() && e >= t.Ceiling.Target }

// TermID names one sharing of a key.
type TermID struct {
	PublicKey  bls.PublicKey
	Generation uint32
}

// TermID names the validator's sharing.
func (v *Validator) TermID() TermID { return TermID{v.PublicKey, v.Generation} }

func byIndexAndGeneration(a, b Validator) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Generation, b.Generation))
}

// During returns the term of a validator that is in office in an epoch, or nil.
func (c *Cluster) During(index duty.ValidatorIndex, e duty.Epoch) (current *Validator) {
	for _, v := range c.Terms(index) {
		if v.Floor.Target <= e {
			current = v
		}
	}
	if current == nil || current.Over(e) {
		return nil
	}
	return current
}
