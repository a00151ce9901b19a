package audit

import (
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
		{"the third is a slot late", third(scenario.LateBlock, slotMS), nil},
		{"its lags add up to a slot", third(scenario.LateBlock, slotMS/2, slotMS/2), nil},
		{"the third is under a slot late", third(scenario.LateBlock, slotMS-1), broken},
		{"the third's fork is long over", func(f *fixture) {
			third(scenario.Pin)(f)
			f.fault(3, scenario.Fork, at(0, 0), at(4, 0))
		}, broken},
	})
}
