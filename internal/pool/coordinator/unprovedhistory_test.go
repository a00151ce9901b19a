package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

const unprovedHistory = "its owner may have chosen that"

func TestNoResharingStartsUnderADroppedHistoryThatHasNoProof(t *testing.T) {
	for name, thief := range map[string]func(*world){"it is back": func(*world) {}, "it has no room": (*world).fillWatermarks} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.runsAnEarlierBuild(3, 4)
				w.dropSecondImport(oneKey())
				w.pass(4)
				w.clearDoppelgangerChecks()
				thief(w)
				w.ok(w.pool.AppendDropped(w.Context()))
				_, err := w.pool.Refresh(w.Context(), nil)
				if c := w.pool.Validators()[0]; c.Generation > 0 {
					w.Fatalf("the new shares sign from %+v, under the history", c.LowWatermark)
				}
				w.refused(unprovedHistory, err)
				rule := poollog.StandingRule{Spares: []id{5}, After: rulesTime, Pause: rulesPause}
				w.refused(unprovedHistory, w.pool.SetRule(w.Context(), rule))
			})
		})
	}
}

// The members carry out a stop for whoever has the hot key, once it is ordered.
func TestAStopThatIsCarriedOutExportsNothingUnderAHistoryThatHasNoProof(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.runsAnEarlierBuild(3, 4)
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.loseImport(keys)
		w.pass(4)
		w.orderStop(keys[0].Secret)
		w.pool.Overruled = []tbls.PublicKey{keys[0].Secret.PublicKey()} // or a thief carries it out
		must(w.stop(keys[0].Secret))
		w.pool.Overruled = nil
		exported, err := w.stop(keys[0].Secret)
		if exported != (duty.Watermark{}) {
			w.Fatalf("the owner's next client signs from %+v, under the history", exported)
		}
		w.refused(unprovedHistory, err)
		w.pass(60 - w.epoch())
		must(w.stop(keys[0].Secret))
	})
}

func TestAnOwnerCanOverruleAThiefsWatermarkInAPoolThatLogsNoProofs(t *testing.T) {
	for name, wayOn := range map[string]func(*world, wholeKeys){
		"a stop":    func(w *world, keys wholeKeys) { must(w.stop(keys[0].Secret)) },
		"a refresh": func(w *world, _ wholeKeys) { w.done(w.pool.Refresh(w.Context(), nil)) },
		"an import, with one member out and one dead": func(w *world, keys wholeKeys) {
			w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking})
			w.killEach(4)
			said := must(w.importKeys(keys, 0))
			w.pass(1)
			if w.checkOf(keys) != sharedb.DoppelgangerCleared {
				w.Errorf("operator 1 still waits, and the import says: %v", said)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.runsAnEarlierBuild(3)
				keys := oneKey()
				w.done(w.importKeys(keys, 0))
				junk := outcomes(w.pool.Validators()[0])
				junk[0].Watermark.Target = 50
				w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
				w.pass(5)
				w.clearDoppelgangerChecks()
				w.pool.Overruled = publicKeys(oneKey())
				_, err := w.pool.Refresh(w.Context(), nil)
				w.refused(unprovedHistory, err)
				w.pool.Overruled = publicKeys(keys)
				wayOn(w, keys)
			})
		})
	}
}

func TestNobodyOverrulesAProvedHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.loseImport(keys)
		w.pass(4)
		w.pool.Overruled = publicKeys(keys)
		_, err := w.stop(keys[0].Secret)
		w.refused("takes effect only in epoch 52", err)
		w.keepsHistory(keys)
	})
}
