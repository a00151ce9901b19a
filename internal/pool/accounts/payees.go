package accounts

import (
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// This file says whether a block has paid a fee recipient of its validator's, and that of which epoch.

// poolsRecipient returns the fee recipient of the validators that have none of their own.
func (r *Roll) poolsRecipient(epoch duty.Epoch) duty.Address {
	return r.FeeRecipient(&Validator{}, epoch)
}

// dueIn returns the epoch in which an account was due a validator's blocks, given that it has got one of some epoch.
// That is an earlier one if the members or the builders have heard late of a change. Builders also hear an epoch early.
func (r *Roll) dueIn(paid duty.Address, v *Validator, epoch duty.Epoch) (_ duty.Epoch, wasDue bool) {
	near := []duty.Epoch{epoch, epoch + 1}
	if paid != r.FeeRecipient(v, epoch) && r.Policies != nil {
		for _, change := range slices.Backward(r.Policies(v)) {
			if 0 < change.From && change.From <= epoch {
				near = append(near, change.From-1)
			}
		}
	}
	at := slices.IndexFunc(near, func(e duty.Epoch) bool { return paid == r.FeeRecipient(v, e) })
	return near[max(at, 0)], at >= 0
}

// UnpaidBlock shows no payment to its fee recipient. Or it has UnprovenGwei, and may have paid more than is booked.
type UnpaidBlock struct {
	Epoch duty.Epoch          `codec:"1,epoch" json:"epoch"` // its slot's
	Slot  duty.Slot           `codec:"2,slot" json:"slot"`   // the block's
	Index duty.ValidatorIndex `codec:"3,index" json:"index"` // its proposer's
	Paid  duty.Address        `codec:"4,paid" json:"paid"`   // who got its fees, or its last transfer
	// UnprovenGwei has reached the fee recipient, and nothing proves that it is this block's pay.
	UnprovenGwei uint64        `codec:"100,unproven_gwei" json:"unproven_gwei,string,omitempty"`
	Unknown      codec.Unknown `json:"-"`
}

// strayBlock has paid the account that was its validator's fee recipient in another epoch.
type strayBlock struct {
	Epoch    duty.Epoch `codec:"1,epoch"`     // its slot's
	Slot     duty.Slot  `codec:"2,slot"`      // the block's
	Position int        `codec:"3,position"`  // its proposer's, in the pool's log
	DueIn    duty.Epoch `codec:"4,due_epoch"` // that other epoch
	Gwei     int64      `codec:"5,gwei"`      // its value
}

// sortPayees takes the value from each block that shows no payment to any fee recipient of its validator's.
// It returns those, with the ones that may have paid more, and the strays.
// The members check whom a block of their own nodes pays, so an unpaid block is a builder's.
func (r *Roll) sortPayees(read *income.Epoch, positions map[duty.ValidatorIndex]int) (unpaid []UnpaidBlock, strays []strayBlock) {
	for i := range read.Proposals {
		p := &read.Proposals[i]
		if p.Missed {
			continue
		}
		position := positions[p.Validator]
		dueIn, isPaid := r.dueIn(p.FeeRecipient, &r.Validators[position], read.Epoch)
		if dueIn != read.Epoch {
			strays = append(strays, strayBlock{read.Epoch, p.Slot, position, dueIn, new(big.Int).Quo(p.Wei, big.NewInt(1e9)).Int64()})
		}
		if !isPaid {
			if p.Wei = new(big.Int); p.Source == income.Local {
				p.Source = income.Builder
			}
		}
		if !isPaid || p.UnprovenGwei > 0 {
			unpaid = append(unpaid, UnpaidBlock{
				Epoch: read.Epoch, Slot: p.Slot, Index: p.Validator, Paid: p.FeeRecipient, UnprovenGwei: p.UnprovenGwei,
			})
		}
	}
	return unpaid, strays
}
