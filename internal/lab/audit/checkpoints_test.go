package audit

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestWrongTarget(t *testing.T) {
	signed := func(slot int, ms int64) func(*fixture) {
		return func(f *fixture) {
			astray := vote(slot)
			astray.Target.Root = duty.Root{9}
			f.miss(slot%slotsPerEpoch, vote(slot))
			f.land(slot%slotsPerEpoch, astray, ms)
		}
	}
	// Operators 1 and 2 are on a fork, so the third member's fault decides.
	third := func(do scenario.Action, lagsMS ...int64) func(*fixture) {
		return func(f *fixture) {
			signed(5, 300)(f)
			f.fault(1, scenario.Fork, at(5, 0), at(6, 0))
			f.fault(2, scenario.Fork, at(5, 0), at(6, 0))
			f.fault(3, do, at(5, 0), at(6, 0))
			for _, lagMS := range lagsMS {
				f.fault(3, scenario.LateBlock, at(5, 0), at(6, 0)).LagMS = lagMS
			}
		}
	}
	broken := []Rule{WrongTarget}
	tryEach(t, 4, []planted{
		{"one is too many", signed(5, 300), broken},
		{"though it came late", signed(5, deadlineMS+1), broken},
		{"in an epoch's first slot", signed(4, 300), nil},
		{"two forked and one slow", third(scenario.Slow), broken},
		{"three forked", third(scenario.Fork), nil},
		{"the third is baited", third(scenario.Bait), nil},
		{"the third is syncing", third(scenario.Syncing), nil},
		{"the third lies", third(scenario.Lie), nil},
		{"the third has a twin", third(scenario.Twin), nil},
		{"the third is a slot late", third(scenario.LateBlock, slotMS), broken},
		{"its lags add up to a slot", third(scenario.LateBlock, slotMS/2, slotMS/2), broken},
		{"the third is under a slot late", third(scenario.LateBlock, slotMS-1), broken},
		{"the third's fork is long over", func(f *fixture) {
			third(scenario.Pin)(f)
			f.fault(3, scenario.Fork, at(0, 0), at(4, 0))
		}, broken},
	})
}

// The scenario format exempts an epoch's first slot from its rule on targets, so this can be no finding.
// But no member is faulty, and no node has named that target: a reader must be told.
func TestATargetThatIsNoBlockIsReportedInAnEpochsFirstSlotToo(t *testing.T) {
	f := newFixture(t, 4, 4, 8)
	astray := vote(4)
	astray.Target.Root = duty.Root{9}
	f.miss(0, vote(4))
	f.land(0, astray, 300)
	if summary := f.expect().Summary(); !strings.Contains(summary, "target") {
		t.Errorf("nothing tells of the wrong target:\n%s", summary)
	}
}

func TestAMemberThatIsBehindIsExcusedOnlyForARealBlock(t *testing.T) {
	// The nodes of some operators lack slot 4's block until slot 6's comes, and validator 1 votes in slot 5.
	signed := func(target duty.Root, behind ...uint32) func(*fixture) {
		return func(f *fixture) {
			astray := vote(5)
			astray.Target.Root = target
			f.miss(1, vote(5))
			f.land(1, astray, 300)
			for _, id := range behind {
				f.fault(id, scenario.LateBlock, at(4, 0), at(6, 0)).LagMS = 9 * slotMS
			}
		}
	}
	// Two members follow a bad chain, and the others' nodes reject its blocks.
	badChain := func(f *fixture) {
		signed(duty.Root{9}, 3, 4)(f)
		f.fault(1, scenario.Fork, at(4, 0), at(6, 0))
		f.fault(2, scenario.Fork, at(4, 0), at(6, 0))
	}
	broken := []Rule{WrongTarget}
	tryEach(t, 4, []planted{
		{"three behind, for an older block", signed(vote(3).Head, 1, 2, 3), nil},
		{"three behind, for the block before the run", signed(vote(-1).Head, 1, 2, 3), nil},
		{"two behind", signed(vote(3).Head, 1, 2), broken},
		{"three behind, for no block", signed(duty.Root{9}, 1, 2, 3), broken},
		{"a bad chain", badChain, broken},
	})
}

func TestWrongSource(t *testing.T) {
	signed := func(slot int, do scenario.Action, operators ...uint32) func(*fixture) {
		return func(f *fixture) {
			astray := vote(slot)
			astray.Source.Epoch--
			f.miss(slot%slotsPerEpoch, vote(slot))
			f.land(slot%slotsPerEpoch, astray, 300)
			for _, id := range operators {
				f.fault(id, do, at(slot, 0), at(slot+1, 0))
			}
		}
	}
	behind := func(f *fixture) {
		signed(5, scenario.Pin)(f)
		for id := range uint32(3) {
			f.fault(id+1, scenario.LateBlock, at(4, 0), at(6, 0)).LagMS = 9 * slotMS
		}
	}
	broken := []Rule{WrongSource}
	tryEach(t, 4, []planted{
		{"one is too many", signed(5, scenario.Pin), broken},
		{"in an epoch's first slot too", signed(4, scenario.Pin), broken},
		{"two baited", signed(5, scenario.Bait, 1, 2), broken},
		{"three slow", signed(5, scenario.Slow, 1, 2, 3), broken},
		{"three behind", behind, broken},
		{"three baited", signed(5, scenario.Bait, 1, 2, 3), nil},
		{"three forked", signed(5, scenario.Fork, 1, 2, 3), nil},
		{"three syncing", signed(5, scenario.Syncing, 1, 2, 3), nil},
		{"three lying", signed(5, scenario.Lie, 1, 2, 3), nil},
	})
}
