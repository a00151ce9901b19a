package ceremony

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

var orderFormat = codec.Define[Order]("ceremony order", 1) // hashed: the members compare that digest at each meeting

// Order is what a mandate and the pool's log say of one validator's ceremony. All four members must have the same.
type Order struct {
	Pool        manifest.Digest `codec:"1,pool_id"`                 // the pool
	Network     duty.Root       `codec:"2,genesis_validators_root"` // the network
	ChainID     uint64          `codec:"3,chain_id"`                // from the mandate
	ValidatorID manifest.Digest `codec:"4,ticket"`                  // the validator
	Validator   tbls.PublicKey  `codec:"5,pubkey"`                  // its BLS key
	Generation  uint32          `codec:"6,generation"`              // its newest in the final log
	Members     []manifest.Key  `codec:"7,members"`                 // by seat
	Leaves      uint32          `codec:"8,leaves"`                  // from the mandate
	Width       uint16          `codec:"9,width"`                   // from the mandate
}

// Digest names the order.
func (o *Order) Digest() manifest.Digest { return manifest.Hash(orderFormat, *o) }

// TableSize returns the length of the key's table.
func (o *Order) TableSize() int64 { return int64(o.Leaves) * txmss.EntrySize }

// SeatOf returns a member's seat.
func (o *Order) SeatOf(identity manifest.Key) (_ txmss.Seat, isMember bool) {
	seat := slices.Index(o.Members, identity)
	return txmss.Seat(seat), seat >= 0
}

// NewOrder returns the order for one of a pool's validators, or says why it can have no ceremony now.
func NewOrder(log *poolstate.State, validatorID manifest.Digest, terms *mandate.Ceremony) (*Order, error) {
	v := log.Validator(validatorID)
	if err := checkSettled(v); err != nil {
		return nil, err
	}
	o := &Order{
		Pool: log.Pool, Network: log.Definition.Network.GenesisValidatorsRoot, ChainID: terms.ChainID,
		ValidatorID: validatorID, Validator: v.PublicKey, Generation: v.NextGeneration() - 1, Leaves: terms.Leaves, Width: terms.Width,
	}
	for _, member := range log.Committee(v.Newest().Members) {
		o.Members = append(o.Members, member.Identity)
	}
	return o, nil
}

func checkSettled(v *poolstate.Validator) error {
	switch {
	case v == nil || len(v.Generations) == 0:
		return errors.New("the pool's log has no such key")
	case v.GivenUp || v.HasLeft():
		return errors.New("it has left the pool")
	case v.Halted:
		return poolstate.ErrHalted
	case v.Open != nil:
		return errors.New("a move of it is open: finish that with `splitkey pool resume`")
	case len(v.Newest().Members) != txmss.Members:
		return fmt.Errorf("its committee has %d members, and only one of %d can hold a leanXMSS key: "+
			"shrink it first, with `splitkey pool resize`", len(v.Newest().Members), txmss.Members)
	}
	return nil
}

// IsOvertaken reports whether a log has given the validator a later generation, or has let it go. That ends the ceremony.
func (o *Order) IsOvertaken(log *poolstate.State) bool {
	v := log.Validator(o.ValidatorID)
	return v != nil && (v.GivenUp || v.HasLeft() || v.NextGeneration() > o.Generation+1)
}

// CheckStands fails unless a log has the order's generation as the validator's newest, and no move of it.
func (o *Order) CheckStands(log *poolstate.State) error {
	v := log.Validator(o.ValidatorID)
	if err := checkSettled(v); err != nil {
		return err
	}
	if v.NextGeneration() != o.Generation+1 {
		return errors.New("it has been reshared since the ceremony began")
	}
	return nil
}
