package coordinator_test

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestAClusterFileOfADroppedBranchMisleadsNoEmptyStore(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		kept := w.pool.State().Height
		w.done(w.pool.Replace(w.Context(), 4, 5))
		path := w.path("pool", coordinator.ClusterFile)
		dropped := must(os.ReadFile(path))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		takeover := w.pool.State().Entry

		w.ok(os.WriteFile(path, dropped, 0o600))
		w.reopenWithClusterFile(nil)
		w.refused("apply --dropped", errorOf(w.pool.Refresh(w.Context(), nil)))
		if w.pool.State().Entry != takeover {
			w.Fatal("the pool stays on the dropped branch")
		}
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.pool.Resume(w.Context()))
		w.allCanExit(1)
	})
}

func TestAGivenUpKeyIsTakenBackAcrossATakeover(t *testing.T) {
	for name, dropsResharing := range map[string]bool{"which drops nothing": false, "which drops that": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				c := w.create(four)[0]
				w.ok(w.bothKeys().order(poollog.Order{GiveUp: []manifest.Digest{c.Ticket}}))
				w.ok(w.pool.ReadLog(w.Context()))
				kept := w.pool.State().Height
				if dropsResharing {
					w.done(w.pool.Replace(w.Context(), 4, 5))
				}
				w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
				w.ok(w.pool.AppendDropped(w.Context()))
				w.done(w.pool.Resume(w.Context()))
				w.done(w.refresh(), nil)
				if w.pool.State().Validators[c.Ticket].GivenUp {
					w.Error("it is still given up")
				}
				w.allCanExit(1)
			})
		})
	}
}

// The folder has lost its store too, so only the members know the fuller history.
func TestATakeoverThatDropsASecondImportLosesNoHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 100))
		kept := w.pool.State().Height
		history := duty.Watermark{Source: 9, Target: 300}
		w.done(w.importKeys(wholeKeys{{Secret: keys[0].Secret, History: history}}, 0))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.reopen(nil)

		w.refused("apply --dropped", errorOf(w.importKeys(keys, 0)))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.importKeys(keys, 0))
		if !w.lowWatermark(keys).Covers(history) || !w.pool.Validators()[0].LowWatermark.Covers(history) {
			w.Errorf("the low watermark is %+v", w.lowWatermark(keys))
		}
	})
}
