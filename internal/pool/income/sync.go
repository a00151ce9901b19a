package income

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// syncCommittee is one epoch's, and our validators in it.
type syncCommittee struct {
	seats   []duty.ValidatorIndex
	members []duty.ValidatorIndex // in order of index
}

// readSync reads what an epoch's blocks paid the sync committee.
//
// A node loads a state for each block whose rewards it is asked. But a seat earns the same in all blocks of an epoch.
// So the node is asked until its answer shows that sum, and the other blocks' bits give the rest.
func (s *source) readSync(ctx context.Context, income *Epoch, blocks []beacon.Header, accounts []beacon.Account) error {
	if s.chain.SyncCommitteeSize == 0 || s.chain.RulesIn(income.Epoch).HashBased {
		return nil
	}
	seats, err := s.past.SyncCommittee(ctx, income.Epoch)
	c := syncCommittee{seats, slices.DeleteFunc(inOrder(seats), func(v duty.ValidatorIndex) bool { return income.find(v) == nil })}
	if err != nil || len(c.members) == 0 {
		return err
	}
	// A member whose stake has been withdrawn cannot pay its penalties, and only the node knows when that began.
	mayBeEmpty := slices.ContainsFunc(accounts, func(a beacon.Account) bool {
		return a.Validator.Withdrawable <= income.Epoch && has(c.members, a.Index)
	})
	var seatGwei int64
	for _, block := range blocks {
		body, err := s.past.Body(ctx, block)
		if err != nil {
			return err
		}
		if 8*len(body.SyncBits) != len(seats) {
			return fmt.Errorf("a beacon node's block of slot %d has %d bits for %d sync seats", block.Slot, 8*len(body.SyncBits), len(seats))
		}
		rewards := c.rewards(body.SyncBits, seatGwei)
		if seatGwei == 0 || mayBeEmpty {
			if rewards, err = s.past.SyncRewards(ctx, block.Root, c.members); err != nil {
				return err
			}
			seatGwei = c.seatReward(body.SyncBits, rewards)
			isExplained := mayBeEmpty || slices.Equal(rewards, c.rewards(body.SyncBits, seatGwei))
			if !isExplained || !c.canPay(rewards, s.chain.SlotsPerEpoch) {
				return fmt.Errorf("a beacon node names sync rewards that the block of slot %d cannot have paid", block.Slot)
			}
		}
		for i, gwei := range rewards {
			income.find(c.members[i]).addSync(gwei)
		}
	}
	return nil
}

// rewards returns what a block pays each member. A seat that has not signed loses what it would have earned.
func (c syncCommittee) rewards(bits []byte, seatGwei int64) []int64 {
	rewards := make([]int64, len(c.members))
	for seat, holder := range c.seats {
		switch i, ours := slices.BinarySearch(c.members, holder); {
		case ours && bits[seat/8]>>(seat%8)&1 == 1:
			rewards[i] += seatGwei
		case ours:
			rewards[i] -= seatGwei
		}
	}
	return rewards
}

// seatReward returns the reward of a seat that explains all of a node's rewards for a block, or else zero.
func (c syncCommittee) seatReward(bits []byte, rewards []int64) int64 {
	for i, seats := range c.rewards(bits, 1) {
		if seats != 0 && slices.Equal(c.rewards(bits, rewards[i]/seats), rewards) {
			return max(rewards[i]/seats, 0)
		}
	}
	return 0
}

// canPay reports whether no member's reward or penalty is more than its seats can earn in one block.
func (c syncCommittee) canPay(rewards []int64, slotsPerEpoch uint64) bool {
	allSigned := slices.Repeat([]byte{0xff}, len(c.seats)/8)
	most := c.rewards(allSigned, mostSyncRewards/int64(slotsPerEpoch)/int64(len(c.seats)))
	return slices.EqualFunc(rewards, most, func(gwei, most int64) bool { return -most <= gwei && gwei <= most })
}

func (v *Validator) addSync(gwei int64) {
	if v.SyncDue++; gwei > 0 {
		v.SyncIncluded++
		v.SyncRewardGwei += gwei
	} else {
		v.SyncPenaltyGwei += gwei
	}
}
