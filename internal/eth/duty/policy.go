package duty

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
)

// Policy is what a validator's pool decides for it, so that the members of its committee cannot differ.
type Policy struct {
	// FeeRecipient is where the fees go.
	FeeRecipient Address `codec:"1,fee_recipient" json:"fee_recipient"`
	// Graffiti goes before an operator's own, unless it is empty.
	Graffiti string `codec:"2,graffiti" json:"graffiti,omitempty"`
	// Builder has the validator register with builders, and take their blinded blocks.
	Builder bool `codec:"3,builder" json:"builder,omitempty"`
	// GasLimit is what the validator asks builders for. Zero stands for the usual limit.
	GasLimit uint64 `codec:"4,gas_limit" json:"gas_limit,omitempty"`
	// AttestationWait is how long into a slot the members wait for its block. Zero leaves that to each operator.
	AttestationWait time.Duration `codec:"5,attestation_wait_ns" json:"attestation_wait_ns,omitempty"`
	// Builders are asked for bids from Gloas on, if Builder is set. Bids that come by gossip count without them.
	Builders BuilderList `codec:"100,builders" json:"builders,omitempty"`
	// MinBidGwei is the least bid that is taken from Gloas on. If no bid reaches it, the block is self-built.
	MinBidGwei uint64 `codec:"101,min_bid_gwei" json:"min_bid_gwei,omitempty"`
	// BlockDelay is how long into its slot the members wait before they ask for a block, so that the bids can rise.
	BlockDelay time.Duration `codec:"102,block_delay_ns" json:"block_delay_ns,omitempty"`

	Unknown codec.Unknown `json:"-"`
}

// PolicyChange is a policy that holds from an epoch, until the next change.
type PolicyChange struct {
	From   Epoch  `codec:"1,from_epoch"` // when it begins
	Policy Policy `codec:"2,policy"`     // the validator's whole policy
}

// LatePolicies says which changes of policy have reached a running operator when preferences were due for them already.
type LatePolicies struct {
	From     Epoch `codec:"1,from_epoch"`     // the earliest that begins
	LearntIn Slot  `codec:"2,learnt_in_slot"` // when the last came
}

// PolicyAt returns the last of some changes that has come into force by an epoch. The changes are in order.
func PolicyAt(changes []PolicyChange, epoch Epoch) (_ PolicyChange, found bool) {
	for _, change := range slices.Backward(changes) {
		if change.From <= epoch {
			return change, true
		}
	}
	return PolicyChange{}, false
}
