package accounts

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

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

// splitTerms begins a new term wherever a validator gains or loses a fee recipient of its own, and notes those that have one.
// No sheet says who was paid, so the payouts tell by the term.
// An account is the pool's while it is the pool's fee recipient. If it was that earlier, the
// log cannot tell the pool's former account from a customer's that the pool had named by mistake.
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
	var wasDoubted duty.Address
	wasOwn, wasPayee := false, ""
	for _, from := range begins {
		recipient := r.FeeRecipient(v, from)
		wasPools := slices.ContainsFunc(begins, func(e duty.Epoch) bool { return e <= max(from, v.Joined) && r.poolsRecipient(e) == recipient })
		name, isOwn := v.customer(termAt(v.Customers, from)), !wasPools && recipient != r.poolsRecipient(from)
		var doubted duty.Address
		if wasPools && recipient != r.poolsRecipient(max(from, v.Joined)) {
			doubted = recipient
		}
		payee := r.ownerOfRecipient(v, from)
		if len(terms) > 0 && terms[len(terms)-1].Name == name && isOwn == wasOwn && doubted == wasDoubted && payee == wasPayee {
			continue
		}
		if wasPayee = payee; payee != name {
			if v.SellersTerms == nil {
				v.SellersTerms = map[int32]string{}
			}
			v.SellersTerms[int32(len(terms))] = payee
		}
		if wasDoubted = doubted; doubted != (duty.Address{}) {
			if v.DoubtedTerms == nil {
				v.DoubtedTerms = map[int32]duty.Address{}
			}
			v.DoubtedTerms[int32(len(terms))] = doubted
		}
		if isOwn {
			v.OwnTerms = append(v.OwnTerms, int32(len(terms)))
		}
		terms, wasOwn = append(terms, customers.Term{From: from, Name: name}), isOwn
	}
	v.Customers = terms
}

// ownerOfRecipient returns the customer of an epoch, or its seller while the fee recipient has not followed the sale.
func (r *Roll) ownerOfRecipient(v *Validator, epoch duty.Epoch) string {
	term := termAt(v.Customers, epoch)
	for term > 0 && slices.Contains(v.Awaiting, v.Customers[term].From) && r.FeeRecipient(v, v.Customers[term].From-1) == r.FeeRecipient(v, epoch) {
		term--
	}
	return v.customer(term)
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

// ownFees returns, by customer, what the chain has sent to the validators' own fee recipients.
func (r *Report) ownFees() (map[string]int64, error) {
	sent, doubted := map[string]int64{}, map[string]bool{}
	add := func(v *Validator, term int32, gwei int64) {
		switch account, isDoubted := v.DoubtedTerms[term]; {
		case slices.Contains(v.OwnTerms, term), isDoubted && slices.Contains(r.Owners.Customers, account):
			payee, isSellers := v.SellersTerms[term]
			if !isSellers {
				payee = v.customer(term)
			}
			sent[payee] += gwei
		case isDoubted && gwei != 0 && !slices.Contains(r.Owners.Pools, account):
			doubted[account.String()] = true
		}
	}
	for l := range r.sums.lines() {
		add(&r.roll.Validators[l.position], l.term, l.Figures.Execution())
	}
	for _, stray := range r.sums.straysIn(r.Span) {
		v := &r.roll.Validators[stray.Position]
		add(v, termAt(v.Customers, stray.Epoch), -stray.Gwei)
		add(v, termAt(v.Customers, stray.DueIn), stray.Gwei)
	}
	if len(doubted) > 0 {
		return nil, fmt.Errorf("blocks have paid %s, which is a former fee recipient of the pool: "+
			"say whose it is, with --pools-account or --customers-account", strings.Join(slices.Sorted(maps.Keys(doubted)), " and "))
	}
	return sent, nil
}

// Owners says whose some fee recipients are, where the log cannot tell.
type Owners struct{ Pools, Customers []duty.Address }
