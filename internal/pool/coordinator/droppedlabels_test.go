package coordinator_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The owner finds that three operators are one party, and says so by a hard label. A takeover drops that.
func TestOperatorsWhoseCommonLabelWasDroppedGetNoKeyTogether(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx := w.Context()
		correct := func(value string, operators ...id) {
			change := poollog.PlacementChange{Hard: &poollog.HardLabels{Keys: []string{"party"}}}
			for _, m := range operators {
				change.Corrections = append(change.Corrections, poollog.LabelCorrection{Operator: m, Key: "party", Value: value})
			}
			w.ok(w.orderBlindly(poollog.Order{Placement: &change}))
		}
		w.ok(w.pool.ReadLog(ctx))
		kept := w.pool.State().Height
		correct("one", 1, 2, 3, 4, 5)
		correct("", 4)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.refused("apply --dropped", errorOf(w.importKeys(oneKey(), 0)))
		correct("another", 5)
		w.ok(w.pool.AppendDropped(ctx))

		placement := w.pool.State().Placement
		var parties []string
		for _, m := range w.everyone() {
			parties = append(parties, placement.Corrected(m)["party"])
		}
		if !slices.Equal(parties, []string{"one", "one", "one", "", "another", ""}) {
			w.Errorf("the operators' parties are %q", parties)
		}
		w.done(w.importKeys(oneKey(), 0))
	})
}

func TestDroppedHardLabelsComeBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.ReadLog(w.Context()))
		kept := w.pool.State().Height
		hard := &poollog.HardLabels{Keys: []string{"party"}}
		w.ok(w.orderBlindly(poollog.Order{Placement: &poollog.PlacementChange{Hard: hard}}))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(w.Context()))
		if now := w.pool.State().Placement.Hard(); !slices.Equal(now, hard.Keys) {
			w.Errorf("the hard labels are %q", now)
		}
	})
}

// The first takeover drops a longer branch than the second, so the older word has the greater height.
func TestOfTwoDroppedWordsOnALabelTheLaterComesBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		for _, words := range [][]string{{"first", "second", "third"}, {"last"}} {
			w.ok(w.pool.ReadLog(w.Context()))
			kept := w.pool.State().Height
			for _, word := range words {
				w.ok(w.orderBlindly(poollog.Order{Placement: &poollog.PlacementChange{Hard: &poollog.HardLabels{Keys: []string{word}}}}))
			}
			w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		}
		w.ok(w.pool.AppendDropped(w.Context()))
		if now := w.pool.State().Placement.Hard(); !slices.Equal(now, []string{"last"}) {
			w.Errorf("the hard labels are %q", now)
		}
	})
}
