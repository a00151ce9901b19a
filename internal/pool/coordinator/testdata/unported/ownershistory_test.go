package coordinator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// farHistory still lies ahead after a takeover's delay.
var farHistory = duty.Watermark{Source: 9, Target: 1500}

// dropSecondImport imports a key twice, the second time with a history, and has a takeover drop the second import.
// The members' vaults and the store then go back to before that import. The witnesses keep the dropped entry.
func (w *world) dropSecondImport(keys wholeKeys) {
	w.done(w.importTo(keys, four...))
	kept, old, backups := w.pool.State().Height, w.store(), map[id]backup{}
	for _, m := range four {
		backups[m] = w.nodes[m].backUp()
	}
	w.importsMoreHistory(wholeKeys{{Secret: keys[0].Secret, History: farHistory}})
	w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
	w.swapOperators(four, nil)
	for m, b := range backups {
		w.nodes[m].restoreVault(b)
	}
	w.swapOperators(nil, four)
	w.reopen(old)
}

// fillWatermarks is a thief of the hot key, who leaves no room for the dropped watermark.
func (w *world) fillWatermarks() {
	w.status()
	junk := outcomes(w.pool.Validators()[0])
	junk[0].Watermark.Slot++
	for range poollog.MaxImportWatermarks - 1 {
		w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
	}
}

// The restored members end their check, since the log has no fuller import. They wait for a refresh, as after any takeover.
func TestNoResharingStartsUnderADroppedHistory(t *testing.T) {
	for name, thief := range map[string]func(*world){"it is back": func(*world) {}, "it has no room": (*world).fillWatermarks} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := oneKey()
				w.dropSecondImport(keys)
				w.pass(4)
				w.clearDoppelgangerChecks()
				thief(w)
				w.ok(w.pool.AppendDropped(w.Context()))
				outcome, err := w.pool.Refresh(w.Context(), nil)
				if c := w.pool.Validators()[0]; c.Generation > 0 {
					w.Fatalf("the new shares sign from %+v, under the history", c.LowWatermark)
				}
				if said := fmt.Sprint(outcome, err); !strings.Contains(said, "its owner has imported a history") {
					w.Errorf("the refresh says: %s", said)
				}
			})
		})
	}
}

// The failed import advises the owner to finish it, or to take the key back.
func TestAStopExportsNothingUnderAHistoryThatOnlyTheLogHas(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.loseImport(keys)
		w.pass(4)
		exported, err := w.stop(keys[0].Secret)
		if exported != (duty.Watermark{}) {
			w.Fatalf("the owner's next client signs from %+v, under the history", exported)
		}
		w.refused("takes effect only in epoch 52", err)
		w.orderStop(keys[0].Secret)
		histories, outcome, err := w.pool.Stop(w.Context(), []*tbls.SecretKey{keys[0].Secret})
		if err != nil || len(histories) > 0 {
			w.Fatalf("the open stop exports %v: %v", histories, err)
		}
		w.fails("its owner has imported a history", outcome)

		w.pass(60 - w.epoch())
		if exported := must(w.stop(keys[0].Secret)); !exported.Covers(longHistory) {
			w.Errorf("the export is %+v", exported)
		}
	})
}

func TestAStopExportsNothingUnderAHistoryThatHasNoProof(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.runsAnEarlierBuild(3, 4)
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.loseImport(keys)
		w.pass(4)
		if exported, _ := w.stop(keys[0].Secret); exported != (duty.Watermark{}) { // a refusal would do
			w.Errorf("the owner's next client signs from %+v, under the history", exported)
		}
	})
}

func TestNoStandingRuleIsSetOverADroppedHistory(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.dropSecondImport(oneKey())
		w.fillWatermarks()
		rule := poollog.StandingRule{Spares: []id{5}, After: rulesTime, Pause: rulesPause}
		w.refused("its owner has imported a history", w.pool.SetRule(w.Context(), rule))
	})
}
