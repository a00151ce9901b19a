package accounts

import (
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// This file says whose a block's value is, by the account that got it.

// poolsRecipient returns the fee recipient of the validators that have none of their own.
func (r *Roll) poolsRecipient(epoch duty.Epoch) duty.Address {
	return r.FeeRecipient(&Validator{}, epoch)
}

func (r *Roll) hasOwnRecipient(v *Validator, epoch duty.Epoch) bool {
	return r.FeeRecipient(v, epoch) != r.poolsRecipient(epoch)
}

// isPayee reports whether an account may get a validator's block of an epoch.
// Builders hear of a change a little early or late. That does no harm while both accounts are the pool's.
func (r *Roll) isPayee(paid duty.Address, v *Validator, epoch duty.Epoch) bool {
	const lag = 4
	if r.hasOwnRecipient(v, epoch) {
		return paid == r.FeeRecipient(v, epoch)
	}
	for near := max(epoch, lag) - lag; near <= epoch+1; near++ {
		if paid == r.poolsRecipient(near) {
			return true
		}
	}
	return false
}

// splitTerms begins a new term wherever a validator gains or loses a fee recipient of its own, and notes those that have one.
// No sheet says who was paid, so the payouts tell by the term.
func (r *Roll) splitTerms(v *Validator, its, pools []mandate.PoolPolicy) {
	var begins []duty.Epoch
	for _, term := range v.Customers {
		begins = append(begins, term.From)
	}
	for _, change := range slices.Concat(its, pools) {
		begins = append(begins, change.From)
	}
	slices.Sort(begins)

	var terms []customers.Term
	wasOwn := false
	for _, from := range begins {
		wasPools := func(p mandate.PoolPolicy) bool {
			return p.From <= from && p.Policy.FeeRecipient == r.FeeRecipient(v, from)
		}
		name, isOwn := v.customer(termAt(v.Customers, from)), !slices.ContainsFunc(pools, wasPools)
		if len(terms) > 0 && terms[len(terms)-1].Name == name && isOwn == wasOwn {
			continue
		}
		if isOwn {
			v.OwnTerms = append(v.OwnTerms, int32(len(terms)))
		}
		terms, wasOwn = append(terms, customers.Term{From: from, Name: name}), isOwn
	}
	v.Customers = terms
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

// dropUnpaid takes the value from each block that shows no payment to its fee recipient, and returns those.
// It also returns those that may have paid more.
// The members check whom a block of their own nodes pays, so such a block is a builder's.
func (r *Roll) dropUnpaid(read *income.Epoch, positions map[duty.ValidatorIndex]int) (unpaid []UnpaidBlock) {
	for i := range read.Proposals {
		p := &read.Proposals[i]
		isUnpaid := !p.Missed && !r.isPayee(p.FeeRecipient, &r.Validators[positions[p.Validator]], read.Epoch)
		if isUnpaid {
			if p.Wei = new(big.Int); p.Source == income.Local {
				p.Source = income.Builder
			}
		}
		if isUnpaid || p.UnprovenGwei > 0 {
			unpaid = append(unpaid, UnpaidBlock{
				Epoch: read.Epoch, Slot: p.Slot, Index: p.Validator, Paid: p.FeeRecipient, UnprovenGwei: p.UnprovenGwei,
			})
		}
	}
	return unpaid
}
