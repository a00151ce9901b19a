package mandate

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/txmss"
)

// The sizes of a leanXMSS key. Each leaf takes 6,432 bytes of table. At a width of one, three last two epochs.
const (
	FewestLeaves = 1 << 4
	UsualLeaves  = 1 << 18
	MostLeaves   = 1 << 20
)

// Ceremony lets some validators' committees make leanXMSS keys. Like an exit it takes no record, so it counts only for
// one hot key, and only for a time. A ceremony that has begun goes on after that.
type Ceremony struct {
	Validators []Named `codec:"1,validators"` // whose committees may make a key
	Leaves     uint32  `codec:"2,leaves"`     // a power of two, from 2^4 to 2^20
	ChainID    uint64  `codec:"3,chain_id"`   // which the proofs of possession name
	// AcceptsUnaudited is the guardian's word that it knows that the construction has had no audit. Mainnet needs it.
	AcceptsUnaudited bool       `codec:"4,accepts_unaudited"`
	HotKey           SigningKey `codec:"5,hot_key"` // the only one for which it counts
	Until            Moment     `codec:"6,until"`   // in Unix milliseconds; no ceremony begins later
	Width            uint16     `codec:"7,width"`   // how many leaves each lane has in a period
}

// Epochs returns how long each key lasts.
func (c *Ceremony) Epochs() uint64 {
	return txmss.Layout{Leaves: max(c.Leaves, 1), Width: c.Width}.End()
}

// CheckLeaves refuses a size that no ceremony makes.
func CheckLeaves(leaves uint32) error {
	if leaves < FewestLeaves || leaves > MostLeaves || leaves&(leaves-1) != 0 {
		return fmt.Errorf("a key cannot have %d leaves: that must be a power of two, from %d to %d", leaves, FewestLeaves, MostLeaves)
	}
	return nil
}

func (c *Ceremony) split() []Order {
	return chunks(c.Validators, MaxItems, func(named []Named) Order {
		part := *c
		part.Validators = named
		return Order{Ceremony: &part}
	})
}
