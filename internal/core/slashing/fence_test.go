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

func (g guardRig) hears(slot duty.Slot, source, target duty.Epoch, from ...cluster.OperatorID) {
	for _, id := range from {
		g.Hear(slot, g.validator, g.self, id, duty.Watermark{Source: source, Target: target})
	}
}

func TestFenceAssumesTheWorst(t *testing.T) {
	g := newGuardRig(t)
	g.Fence(3)
	g.hasWatermark(0, 1, 4)
	g.Fence(53)
	g.hasWatermark(4, 6, 54)
	g.proposes(53, slashing.ErrClosed)
	g.records(53, duty.RandaoReveal{Epoch: 5}, slashing.ErrClosed)
	g.votes(54, 4, slashing.ErrFenced) // we may have voted in this epoch
	g.votes(60, 3, slashing.ErrFenced) // it would surround a vote from 4 to 5
	g.proposes(54, nil)
	g.votes(60, 4, nil)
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
				g := guardRigOf(t, v, self)
				g.Fence(93)
				for k, source := range test.answers {
					if source != silent {
						g.hears(93, duty.Epoch(source), duty.Epoch(source)+2, v.Operators[(place+1+k)%len(v.Operators)])
					}
				}
				g.hasWatermark(test.want, test.want+2, 94)
			}
		})
	}
}

func TestFenceRanksSourceAndTargetApart(t *testing.T) {
	g := newGuardRig(t)
	g.Fence(53)
	g.hears(53, 3, 4, 2)
	g.hears(53, 1, 5, 3, 4)
	g.hasWatermark(3, 5, 54)
	g.proposes(53, slashing.ErrClosed)
	g.votes(54, 2, slashing.ErrFenced)
	g.votes(54, 3, nil)
}

func TestFenceKeepsEachMembersLowestAnswer(t *testing.T) {
	g := newGuardRig(t)
	g.Fence(53)
	g.hears(53, 1, 2, 2, 3)
	g.hears(53, 4, 6, 4) // it is behind a fence of its own
	g.hasWatermark(4, 6, 54)
	g.hears(53, 2, 4, 4)
	g.hears(53, 3, 5, 4)
	g.hasWatermark(2, 4, 54)
}

func TestFenceCountsOnlyOtherMembersAndEachOnce(t *testing.T) {
	v := dealValidators(t, 4)[0]
	for place, self := range v.Operators {
		g := guardRigOf(t, v, self)
		g.Fence(53)
		second, third := v.Operators[(place+2)%4], v.Operators[(place+3)%4]
		g.hears(53, 0, 0, second, third, second, third, self, 9)
		g.hasWatermark(4, 6, 54)
	}
}

func TestFenceIgnoresAnswersAboutAValidatorThatIsNotOurs(t *testing.T) {
	g := guardRigOf(t, dealValidators(t, 4)[0], 9)
	g.Fence(53)
	g.hears(53, 0, 0, 1, 2, 3, 4)
	g.hasWatermark(4, 6, 54)
}

func TestAnswerCountsForOneSlotAndOneValidator(t *testing.T) {
	validators := dealValidators(t, 4)
	g := guardRigOf(t, validators[0], 1)
	g.hears(0, 0, 0, 2, 3, 4) // there is no fence yet
	g.Fence(53)
	g.hears(52, 0, 0, 2, 3, 4)
	g.hears(54, 0, 0, 2, 3, 4)
	guardRig{g.Guard, t, validators[1], 1}.hears(53, 0, 0, 2, 3, 4)
	g.hasWatermark(4, 6, 54)
	g.hears(53, 0, 0, 3)
	for i, want := range [][]cluster.OperatorID{{2, 4}, nil} {
		holders, _ := g.Holders(validators[i], 1, voteIn(54, 4))
		if slices.Sort(holders); !slices.Equal(holders, want) {
			t.Errorf("the fence of validator %d is held up by %v, want %v", i, holders, want)
		}
	}
}

func TestNewFenceForgetsTheAnswersToTheLast(t *testing.T) {
	g := newGuardRig(t)
	g.Fence(53)
	g.hears(53, 0, 0, 2, 3, 4)
	g.Fence(55)
	g.hears(55, 0, 0, 2, 3)
	g.hasWatermark(4, 6, 56)
	g.Fence(23) // the clock had been ahead
	g.hasWatermark(1, 3, 24)
}

func TestWatermarkIsTheHigherOfFenceAndStore(t *testing.T) {
	g := newGuardRig(t)
	g.votes(50, 2, nil)
	g.Fence(53)
	g.hears(53, 3, 4, 2, 3, 4)
	g.hasWatermark(3, 6, 54)
	g.votes(54, 3, slashing.ErrConflict)
}

func TestVouchDropsTheFenceToTheStoreUntilTheNextStart(t *testing.T) {
	g := newGuardRig(t)
	g.votes(30, 1, nil)
	g.Fence(53)
	g.hears(53, 3, 5, 2)
	g.Vouch()
	g.hasWatermark(1, 4, 54)
	g.hears(53, 4, 6, 2, 3, 4)
	g.hasWatermark(1, 4, 54)
	g.proposes(53, slashing.ErrClosed)
	g.votes(54, 0, slashing.ErrConflict)
	g.votes(54, 1, nil)
	g.Fence(63)
	g.hasWatermark(5, 7, 64)
}
