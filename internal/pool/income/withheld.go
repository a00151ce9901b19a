package income

import (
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

// settleWithheld takes the bids of one epoch. A withdrawal names no slot, so among bids with the same builder, fee
// recipient and value, the earliest count as the paid ones.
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
	// The first payload after the decision may carry a list from before it. The queue is empty once a later one has room.
	for seen := 0; len(bids) > 0 && (seen < 2 || countPayments(block) >= mostPayments); {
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
			if at := slices.IndexFunc(bids, func(b withheldBid) bool { return b.payment == payment }); at >= 0 {
				bids[at].Wei = weiOf(uint64(payment.Gwei))
				bids = slices.Delete(bids, at, at+1)
			}
		}
	}
	return nil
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
