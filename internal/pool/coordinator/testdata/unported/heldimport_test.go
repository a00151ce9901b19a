package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Operator 1 has missed the check, or is back from a backup. A thief's watermark keeps it from its fellows' verdicts.
// With one more member dead the key can neither sign nor be reshared, and gets no later start.
func TestAThiefsWatermarkStrandsNoKeyThatHasSigned(t *testing.T) {
	for name, state := range map[string]sharedb.DoppelgangerState{
		"it still checks":                    sharedb.DoppelgangerChecking,
		"it has seen its own fellows' votes": sharedb.DoppelgangerDetected,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := oneKey()
				w.done(w.importKeys(keys, 0))
				c := w.pool.Validators()[0]
				junk := outcomes(c)
				junk[0].Watermark.Target = 1 << 40
				w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
				w.pass(5)
				w.clearDoppelgangerChecks()
				w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: state, Epoch: c.LowWatermark.Target})
				w.nodes[4].kill()
				if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsImport {
					w.Errorf("the key needs %q", needs)
				}

				said := must(w.importKeys(keys, 0))
				w.pass(1)
				if w.checkOf(keys) != sharedb.DoppelgangerCleared || w.lowWatermark(keys) != c.LowWatermark {
					w.Errorf("the check's state is %v, and the import says: %v", w.checkOf(keys), said)
				}
			})
		})
	}
}

// As above, but the thief has left no room in the log for the owner's watermark.
func TestAThiefThatFillsTheListOfWatermarksStrandsNoKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		c := w.pool.Validators()[0]
		junk := outcomes(c)
		for range poollog.MaxImportWatermarks - 1 {
			junk[0].Watermark.Target += 1 << 40
			w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
		}
		w.pass(5)
		w.clearDoppelgangerChecks()
		w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking})
		w.nodes[4].kill()

		must(w.importKeys(keys, 0))
		w.pass(1)
		if w.checkOf(keys) != sharedb.DoppelgangerCleared {
			must(w.pool.Discard(w.Context()))
			w.stoppedUnder(c, must(w.stop(keys[0].Secret)))
			w.Errorf("operator 1 still waits, and the key can be stopped: %v", !w.Failed())
		}
	})
}

// The members that have the second import are away, and the store is from before it. Should they come back from backups,
// only the log still keeps them from signing under that history.
func TestSilentMembersAreNoReasonToOverruleAFullerImport(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{5, 6, 7, 8}))
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		first, old := w.pool.Validators()[0], w.store()
		w.killEach(1)
		must(w.importKeys(wholeKeys{{Secret: keys[0].Secret, History: duty.Watermark{Source: 9, Target: 50}}}, 0))
		w.killEach(2, 3, 4)
		w.startEach(1)
		w.reopen(old)

		said, err := w.importKeys(keys, 0)
		overruled := w.nodes[1].stored().Validators[first.PublicKey].LastWord != manifest.Digest{}
		if overruled || !w.pool.State().HasFullerImport(first.Ticket, first.ImportName()) {
			w.Errorf("the log now lets the members end their checks, though none has signed: %v, %v", said, err)
		}
	})
}

// Two copies of the pool import a key again, one with its history and one without, and neither watermark covers the
// other. The members take the first and wait, since the second follows it in the log.
// An import covers the owner's watermarks in the log, so the first is made by hand here, and logged with no proof.
func TestEitherCopyMendsTwoImportsThatHaveRaced(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		other := w.open(w.copyFolder("other"))
		history := duty.Watermark{Source: w.epoch() - 3, Target: 50}
		rival := *w.pool.Validators()[0]
		w.ok(rival.SetLowWatermark(rival.LowWatermark.Max(history), keys[0].Secret))
		w.ok(w.hotKey().append(poollog.Change{Watermarks: outcomes(&rival)}))
		w.pass(1)
		raced := false
		other.Progress = func(step string, _, _ int) {
			if step == "confirming" && !raced {
				raced = true
				for _, m := range four {
					w.ok(ask(w.hotKey().connect(m), keyapi.Commit, rival))
				}
			}
		}
		importAt := func(first duty.Epoch) (*coordinator.Outcome, error) {
			return other.Import(w.Context(), keys, 4, first, coordinator.ValidatorOptions{})
		}
		w.fails("we have another import of it", must(importAt(20)))
		if needs := must(other.Summary(w.Context())).Validators[0].Needs; needs != coordinator.NeedsImport {
			w.Errorf("the key needs %q", needs)
		}

		w.done(importAt(20))
		w.setDoppelganger(2, sharedb.PassedCheck())
		w.setDoppelganger(3, sharedb.PassedCheck())
		w.pass(1)
		if w.checkOf(keys) != sharedb.DoppelgangerCleared || !w.lowWatermark(keys).Covers(history) {
			w.Errorf("the low watermark is %+v, and the check's state %v", w.lowWatermark(keys), w.checkOf(keys))
		}
	})
}
