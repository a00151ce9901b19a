package slashing_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func (s seat) hears(slot duty.Slot, source, target duty.Epoch, from ...cluster.OperatorID) {
	for _, id := range from {
		s.Hear(slot, s.validator, s.self, id, duty.Watermark{Source: source, Target: target})
	}
}

func TestFenceAssumesTheWorst(t *testing.T) {
	s := newSeat(t)
	s.Fence(3)
	s.hasWatermark(0, 1, 4)
	s.Fence(53)
	s.hasWatermark(4, 6, 54)
	s.proposes(53, slashing.ErrClosed)
	s.records(53, duty.RandaoReveal{Epoch: 5}, slashing.ErrClosed)
	s.votes(54, 4, slashing.ErrFenced) // we may have voted in this epoch
	s.votes(60, 3, slashing.ErrFenced) // it would surround a vote from 4 to 5
	s.proposes(54, nil)
	s.votes(60, 4, nil)
}

func TestFenceDropsToTheFthHighestAnswer(t *testing.T) {
	const silent, huge = -1, math.MaxInt64
	// The fence is at source 8 and target 10. Each answer is a source, and a target two higher.
	for _, test := range []struct {
		answers []int64
		want    duty.Epoch
	}{
		{[]int64{3, 3, 3}, 3},
		{[]int64{0, 5, 0}, 5},
		{[]int64{3, 3, silent}, 8},
		{[]int64{huge, 3, 3}, 8},
		{[]int64{1, 6, 2, 5, 3, 4}, 5},
		{[]int64{0, 0, 5, 0, 0, 5}, 5},
		{[]int64{0, 0, 5, 0, 0, 0}, 0},
		{[]int64{3, silent, 3, 4, 3, 3}, 4},
		{[]int64{3, 3, 3, 3, 3, huge}, 3},
		{[]int64{3, silent, 3, 3, silent, 3}, 8},
		{[]int64{huge, huge, 3, 3, 3, 3}, 8},
		{[]int64{7, 1, 6, 1, 5, 1, 4, 1, 3, 1, 2, 1}, 4},
	} {
		t.Run(fmt.Sprint(test.answers), func(t *testing.T) {
			v := dealValidators(t, len(test.answers)+1)[0]
			for place, self := range v.Operators {
				s := seatOf(t, v, self)
				s.Fence(93)
				for k, source := range test.answers {
					if source != silent {
						s.hears(93, duty.Epoch(source), duty.Epoch(source)+2, v.Operators[(place+1+k)%len(v.Operators)])
					}
				}
				s.hasWatermark(test.want, test.want+2, 94)
			}
		})
	}
}

func TestFenceRanksSourceAndTargetApart(t *testing.T) {
	s := newSeat(t)
	s.Fence(53)
	s.hears(53, 3, 4, 2)
	s.hears(53, 1, 5, 3, 4)
	s.hasWatermark(3, 5, 54)
	s.proposes(53, slashing.ErrClosed)
	s.votes(54, 2, slashing.ErrFenced)
	s.votes(54, 3, nil)
}

func TestFenceKeepsEachMembersLowestAnswer(t *testing.T) {
	s := newSeat(t)
	s.Fence(53)
	s.hears(53, 1, 2, 2, 3)
	s.hears(53, 4, 6, 4) // it is behind a fence of its own
	s.hasWatermark(4, 6, 54)
	s.hears(53, 2, 4, 4)
	s.hears(53, 3, 5, 4)
	s.hasWatermark(2, 4, 54)
}

func TestFenceCountsOnlyOtherMembersAndEachOnce(t *testing.T) {
	v := dealValidators(t, 4)[0]
	for place, self := range v.Operators {
		s := seatOf(t, v, self)
		s.Fence(53)
		second, third := v.Operators[(place+2)%4], v.Operators[(place+3)%4]
		s.hears(53, 0, 0, second, third, second, third, self, 9)
		s.hasWatermark(4, 6, 54)
	}
}

func TestFenceIgnoresAnswersAboutAValidatorThatIsNotOurs(t *testing.T) {
	s := seatOf(t, dealValidators(t, 4)[0], 9)
	s.Fence(53)
	s.hears(53, 0, 0, 1, 2, 3, 4)
	s.hasWatermark(4, 6, 54)
}

func TestAnswerCountsForOneSlotAndOneValidator(t *testing.T) {
	validators := dealValidators(t, 4)
	s := seatOf(t, validators[0], 1)
	s.hears(0, 0, 0, 2, 3, 4) // there is no fence yet
	s.Fence(53)
	s.hears(52, 0, 0, 2, 3, 4)
	s.hears(54, 0, 0, 2, 3, 4)
	seat{s.Guard, t, validators[1], 1}.hears(53, 0, 0, 2, 3, 4)
	s.hasWatermark(4, 6, 54)
	s.hears(53, 0, 0, 3)
	for i, want := range [][]cluster.OperatorID{{2, 4}, nil} {
		holders, _ := s.Holders(validators[i], 1, voteIn(54, 4))
		if slices.Sort(holders); !slices.Equal(holders, want) {
			t.Errorf("the fence of validator %d is held up by %v, want %v", i, holders, want)
		}
	}
}

func TestNewFenceForgetsTheAnswersToTheLast(t *testing.T) {
	s := newSeat(t)
	s.Fence(53)
	s.hears(53, 0, 0, 2, 3, 4)
	s.Fence(55)
	s.hears(55, 0, 0, 2, 3)
	s.hasWatermark(4, 6, 56)
	s.Fence(23) // the clock had been ahead
	s.hasWatermark(1, 3, 24)
}

func TestWatermarkIsTheHigherOfFenceAndStore(t *testing.T) {
	s := newSeat(t)
	s.votes(50, 2, nil)
	s.Fence(53)
	s.hears(53, 3, 4, 2, 3, 4)
	s.hasWatermark(3, 6, 54)
	s.votes(54, 3, slashing.ErrConflict)
}

func TestVouchDropsTheFenceToTheStoreUntilTheNextStart(t *testing.T) {
	s := newSeat(t)
	s.votes(30, 1, nil)
	s.Fence(53)
	s.hears(53, 3, 5, 2)
	s.Vouch()
	s.hasWatermark(1, 4, 54)
	s.hears(53, 4, 6, 2, 3, 4)
	s.hasWatermark(1, 4, 54)
	s.proposes(53, slashing.ErrClosed)
	s.votes(54, 0, slashing.ErrConflict)
	s.votes(54, 1, nil)
	s.Fence(63)
	s.hasWatermark(5, 7, 64)
}
