package coordinator_test

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// checkOf returns the state of operator 1's doppelganger check.
func (w *world) checkOf(keys wholeKeys) sharedb.DoppelgangerState {
	return w.nodes[1].stored().Validators[keys[0].Secret.PublicKey()].Doppelganger.State
}

func TestMembersThatHaveClearedAKeyStopForAFullerHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.pass(4)
		w.clearDoppelgangerChecks()
		falsify(w, four, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) { h.DoppelgangerChecking = true })
		keys[0].History = duty.Watermark{Source: 9, Target: 30}
		w.fails("have now stopped", must(w.importKeys(keys, 0)))
		if w.lowWatermark(keys).Target < 30 || w.checkOf(keys) != sharedb.DoppelgangerChecking {
			w.Errorf("the low watermark is %+v, and the check's state %v", w.lowWatermark(keys), w.checkOf(keys))
		}
	})
}

func TestTheStatusShowsASecondImportThatHasReachedNobody(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.uncommitted(keys)
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsCommit {
			w.Errorf("the key needs %q", needs)
		}
		w.done(w.pool.Resume(w.Context()))
		if needs := w.status().Validators[0].Needs; needs != "" || w.lowWatermark(keys).Target != 100 {
			w.Errorf("the key needs %q, and its low watermark is %+v", needs, w.lowWatermark(keys))
		}
	})
}

// The log cannot tell a thief's watermark from the owner's. So the members wait, until the owner has the last word.
func TestAnImportThatOnlyTheLogHasHoldsAKeyUpUntilTheNext(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 100))
		junk := outcomes(w.pool.Validators()[0])
		junk[0].Watermark.Target = 1 << 40
		w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsImport {
			w.Errorf("the key needs %q", needs)
		}
		w.setDoppelganger(2, sharedb.PassedCheck())
		w.setDoppelganger(3, sharedb.PassedCheck())
		w.pass(1)
		if w.checkOf(keys) == sharedb.DoppelgangerCleared {
			w.Fatal("the check has ended, though the log has a fuller import")
		}

		w.done(w.importKeys(keys, 100))
		w.setDoppelganger(2, sharedb.PassedCheck())
		w.setDoppelganger(3, sharedb.PassedCheck())
		w.pass(1)
		if w.checkOf(keys) != sharedb.DoppelgangerCleared || w.lowWatermark(keys).Target != 100 {
			w.Errorf("the low watermark is %+v, and the check's state %v", w.lowWatermark(keys), w.checkOf(keys))
		}
	})
}

func TestOnlyAnImportThatMaySignSaysSo(t *testing.T) {
	const warning = "may sign from epoch 100"
	for step, maySign := range map[string]bool{keyapi.Store.Name: false, keyapi.Commit.Name: true} {
		t.Run(step, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := oneKey()
				var outcome *coordinator.Outcome
				w.cutAt(step, nil, func() { outcome = must(w.importKeys(keys, 100)) })
				if outcome.Err() == nil || strings.Contains(outcome.String(), warning) != maySign {
					w.Errorf("the import says %q", outcome)
				}
				// The next try is refused before it has begun.
				if _, err := w.importKeys(keys, 1); err == nil || strings.Contains(err.Error(), warning) != maySign {
					w.Errorf("the next import says: %v", err)
				}
			})
		})
	}
}

// The warning of a failed import names `pool stop` as the way back.
func TestAKeyWhoseImportHasFailedCanBeStopped(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.cutAt(keyapi.Commit.Name, []id{4}, func() { w.fails("may sign", must(w.importKeys(keys, 0))) })
		w.nodes[4].kill()
		c := w.pool.Validators()[0]
		w.pass(c.LowWatermark.Target - w.epoch())
		w.stoppedUnder(c, must(w.stop(keys[0].Secret)))
	})
}
