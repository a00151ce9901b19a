package cluster

import (
	"cmp"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// GenerationBounds is the time for which one sharing of a key is in office. Its zero value is for ever.
type GenerationBounds struct {
	Generation   uint32         // how often the key had been reshared
	LowWatermark duty.Watermark // all that its shares sign lies over this,
	SigningLimit duty.Watermark // and under this, if it is Capped
}

// HasSigningLimit reports whether the term has an end.
func (t GenerationBounds) HasSigningLimit() bool { return t.SigningLimit.Target != 0 }

// EndedBefore reports whether the term has ended before an epoch.
func (t GenerationBounds) EndedBefore(e duty.Epoch) bool {
	return t.HasSigningLimit() && e >= t.SigningLimit.Target
}

// GenerationID names one sharing of a key.
type GenerationID struct {
	PublicKey  tbls.PublicKey
	Generation uint32
}

// GenerationID names the validator's sharing.
func (v *Validator) GenerationID() GenerationID { return GenerationID{v.PublicKey, v.Generation} }

func byIndexAndGeneration(a, b Validator) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Generation, b.Generation))
}

// During returns the term of a validator that is in office in an epoch, or nil.
func (c *Cluster) During(index duty.ValidatorIndex, e duty.Epoch) (current *Validator) {
	for _, v := range c.Generations(index) {
		if v.LowWatermark.Target <= e {
			current = v
		}
	}
	if current == nil || current.EndedBefore(e) {
		return nil
	}
	return current
}
