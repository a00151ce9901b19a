package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// No member has the second import, as if all were back from before it. Only the log holds operator 1 back.
func TestAThiefThatLogsTheFirstImportAgainEndsNoCheck(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		first := w.pool.Validators()[0]
		w.uncommitted(wholeKeys{{Secret: keys[0].Secret, History: duty.Watermark{Source: 9, Target: 50}}})
		w.ok(w.hotKey().append(poollog.Change{Watermarks: outcomes(first)}))
		w.clearDoppelgangerChecks()
		w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking})
		w.pass(2)
		if w.checkOf(keys) == sharedb.DoppelgangerCleared {
			w.Errorf("operator 1 may sign from %+v, under the second import's history", w.lowWatermark(keys))
		}
	})
}

func TestTheOwnersLastWordCountsForNoImportThatFollowsIt(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		later := outcomes(w.pool.Validators()[0])
		for _, answered := range []bool{true, false} {
			later[0].Watermark.Target += 1 << 40
			w.ok(w.hotKey().append(poollog.Change{Watermarks: later}))
			w.pass(5)
			w.clearDoppelgangerChecks()
			w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking})
			if answered {
				w.done(w.importKeys(keys, 0))
			}
			w.pass(2)
			if cleared := w.checkOf(keys) == sharedb.DoppelgangerCleared; cleared != answered {
				w.Errorf("the owner has answered: %v. Operator 1 has ended its check: %v", answered, cleared)
			}
		}
	})
}

// A thief has logged the watermark that the owner will choose, and a fuller one after it.
func TestAnImportIsNotHeldUpByAThiefThatHasForeseenIt(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 100))
		junk := outcomes(w.pool.Validators()[0])
		junk[0].Watermark.Target = 1 << 40
		w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
		w.done(w.importKeys(keys, 100))
		if c := w.pool.Validators()[0]; w.pool.State().HasFullerImport(c.Ticket, c.ImportName()) {
			w.Errorf("the members still wait")
		}
	})
}

func TestAnImportFailsIfItsLastWordDoesNotReachAWaitingMember(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		later := outcomes(w.pool.Validators()[0])
		later[0].Watermark.Target += 1 << 40
		w.ok(w.hotKey().append(poollog.Change{Watermarks: later}))
		w.pass(5)
		w.clearDoppelgangerChecks()
		w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking})
		w.cutAt(keyapi.LastWord.Name, nil, func() { w.fails("import the key again", must(w.importKeys(keys, 0))) })
	})
}

func TestTheHotKeyAloneHasNoLastWord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.done(w.importKeys(oneKey(), 0))
		word := must(w.pool.State().NewLastWord(w.pool.Validators()[0], oneKey()[0].Secret))
		w.refused("not the owner's word", ask(w.hotKey().connect(1), keyapi.LastWord, word))
	})
}
