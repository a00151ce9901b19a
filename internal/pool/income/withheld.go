package income

import (
	"cmp"
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// This file finds out whether a bid was paid although its payload never came. The chain decides that at the end of the
// next epoch, by the weight of the block's attestations. We look for the payment itself, among the withdrawals that
// follow: to repeat the decision would take the effective balance of every validator on the chain.

const (
	builderFlag = 1 << 40 // BUILDER_INDEX_FLAG, which marks a withdrawal from a builder's stake
	// mostPayments is how many payments of builders one payload holds under Izar, and fewer than before. Any more wait.
	mostPayments = 8
)

type withheldBid struct {
	*Proposal
	payment execution.Withdrawal
}

func withdrawalFor(bid *beacon.WinningBid) execution.Withdrawal {
	return execution.Withdrawal{
		From: execution.Quantity(bid.Builder | builderFlag), Address: bid.FeeRecipient, Gwei: execution.Quantity(bid.Gwei),
	}
}

// readWeights reads what decides between equal bids, if an epoch can have two.
func (s *source) readWeights(ctx context.Context, d *draft) (err error) {
	if len(d.Income.Proposals) > 1 && s.chain.RulesIn(d.Income.Epoch).SeparatePayload {
		d.Weights, err = s.past.BidWeights(ctx, d.Income.Epoch)
	}
	return err
}

// settleWithheld takes the bids of one epoch.
func (v valuer) settleWithheld(ctx context.Context, bids []withheldBid) error {
	if len(bids) == 0 {
		return nil
	}
	decided := v.chain.FirstSlot(v.chain.EpochOf(bids[0].Slot) + 2)
	first, err := v.firstBidFrom(ctx, decided)
	if err != nil {
		return err
	}
	block, err := v.findPayload(ctx, decided, first.Parent)
	if err != nil {
		return err
	}
	final, err := v.node.Finalized(ctx)
	if err != nil {
		return err
	}
	equals, paid := map[execution.Withdrawal][]*Proposal{}, map[execution.Withdrawal]int{}
	for _, bid := range bids {
		equals[bid.payment] = append(equals[bid.payment], bid.Proposal)
	}
	// The first payload after the decision may carry a list from before it. The queue is empty once a later one has room.
	for seen, open := 0, len(bids); open > 0 && (seen < 2 || countPayments(block) >= mostPayments); {
		if uint64(block.Number) >= final.Number {
			return ErrUnsettled
		}
		parent := block
		if block, err = v.node.PayloadAt(ctx, parent.Number+1); err != nil {
			return err
		}
		if v.slotOf(uint64(block.Time)) < decided {
			continue
		}
		seen++
		payments, err := v.latePayments(ctx, parent, block)
		if err != nil {
			return err
		}
		for _, payment := range payments {
			if paid[payment] < len(equals[payment]) {
				paid[payment]++
				open--
			}
		}
	}
	for payment, count := range paid {
		payees := v.heaviest(equals[payment], count)
		for _, p := range equals[payment] {
			if payees == nil {
				p.UnprovenGwei = uint64(payment.Gwei)
			} else if slices.Contains(payees, p) {
				p.Wei = weiOf(uint64(payment.Gwei))
			}
		}
	}
	return nil
}

// heaviest returns those of some equal bids that the chain has paid, given how many they are, or nil if nothing shows that.
// A withdrawal names no slot. But all bids of an epoch need the same weight, so the paid ones outweigh the others.
func (v valuer) heaviest(bids []*Proposal, count int) (paid []*Proposal) {
	if count == len(bids) {
		return bids
	}
	for _, weights := range v.weights {
		weightOf := func(p *Proposal) uint64 { return weights[uint64(p.Slot)%v.chain.SlotsPerEpoch] }
		ranked := slices.SortedFunc(slices.Values(bids), func(a, b *Proposal) int { return cmp.Compare(weightOf(b), weightOf(a)) })
		heavy := slices.DeleteFunc(slices.Clone(bids), func(p *Proposal) bool { return weightOf(p) <= weightOf(ranked[count]) })
		if len(heavy) != count {
			continue // these weights cannot be true
		}
		if paid != nil && !slices.Equal(paid, heavy) {
			return nil
		}
		paid = heavy
	}
	if paid == nil && !slices.ContainsFunc(bids, func(p *Proposal) bool { return p.Validator != bids[0].Validator }) {
		return bids[:count] // the books are the same either way
	}
	return paid
}

// latePayments returns a payload's withdrawals, but for the one that pays its parent's bid, which may look the same.
func (v valuer) latePayments(ctx context.Context, parent, block *execution.Payload) ([]execution.Withdrawal, error) {
	slot := v.slotOf(uint64(parent.Time))
	if countPayments(block) == 0 || !v.chain.RulesAt(slot).SeparatePayload {
		return block.Withdrawals, nil
	}
	bid, err := v.firstBidFrom(ctx, slot)
	if err != nil {
		return nil, err
	}
	if at := slices.Index(block.Withdrawals, withdrawalFor(bid)); at >= 0 && bid.Payload == parent.Hash {
		return slices.Delete(slices.Clone(block.Withdrawals), at, at+1), nil
	}
	return block.Withdrawals, nil
}

func (v valuer) slotOf(blockTime uint64) duty.Slot {
	spec := duty.ChainSpec{GenesisTime: uint32(v.chain.Genesis.Unix()), SlotMS: uint32(v.chain.SlotLength.Milliseconds())}
	return anchor.NewClock(spec).Slot(blockTime)
}

func countPayments(block *execution.Payload) (count int) {
	for _, withdrawal := range block.Withdrawals {
		if withdrawal.From&builderFlag != 0 {
			count++
		}
	}
	return count
}
