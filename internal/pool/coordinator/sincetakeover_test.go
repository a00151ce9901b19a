package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// waitBesideALostResharing has the members come back from backups that were made during a key's check. The log has a
// refresh, whose shares and certificate are lost.
func (w *world) waitBesideALostResharing() wholeKeys {
	keys := oneKey()
	w.done(w.importTo(keys, four...))
	old, backups := w.store(), map[id]backup{}
	for _, m := range four {
		backups[m] = w.nodes[m].backUp()
	}
	w.pass(4)
	w.clearDoppelgangerChecks()
	w.done(w.pool.Refresh(w.Context(), nil))
	w.killEach(four...)
	for _, m := range four {
		w.nodes[m].restoreVault(backups[m])
	}
	w.startEach(four...)
	w.reopen(old)
	return keys
}

func (w *world) needsImport() bool { return w.status().Validators[0].Needs == coordinator.NeedsImport }

func TestTheOwnersWordEndsTheWaitOfFirstSharesUntilTheNextTakeover(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.waitBesideALostResharing()
		w.takeOver(coordinator.TakeoverOptions{})
		w.cutAt(keyapi.LastWord.Name, []id{1, 2, 3}, func() { w.fails("import the key again", must(w.importKeys(keys, 0))) })
		if !w.needsImport() {
			w.Error("the status asks for no import")
		}
		if o := w.done(w.importKeys(keys, 0)); o.Unchanged > 0 {
			w.Errorf("the check has begun anew, and the command says:\n%v", o)
		}
		if w.needsImport() {
			w.Error("the import is done, and the members still wait for another")
		}

		word := must(w.pool.State().NewWordSinceTakeover(w.pool.Validators()[0], keys[0].Secret))
		w.takeOver(coordinator.TakeoverOptions{})
		w.refused("not the owner's word", ask(w.hotKey().connect(1), keyapi.LastWord, word))
		if !w.needsImport() {
			w.Error("the word outlasts a takeover")
		}
	})
}

// The former witnesses may know of a fuller import.
func TestTheOwnersWordWaitsForTheGate(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		keys := w.waitBesideALostResharing()
		w.ok(w.pool.ReadLog(w.Context()))
		w.killEach(farFour...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.refused("before a takeover", errorOf(w.importKeys(keys, 0)))
		if w.nodes[1].stored().Validators[keys[0].Secret.PublicKey()].LastWord != (manifest.Digest{}) {
			w.Error("the member has the word")
		}
	})
}

// The members' new check ends by itself. So it must not be for less than the owner has logged.
func TestAnImportBesideALoggedResharingKeepsTheLoggedHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.runsAnEarlierBuild(3, 4) // with no proofs, no member would refuse
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.loseImport(keys)
		w.takeOver(coordinator.TakeoverOptions{})
		move := poollog.Move{Ticket: w.theValidator().Ticket, PublicKey: keys[0].Secret.PublicKey(), Generation: 1, Members: four}
		w.ok(w.orderBlindly(poollog.Order{Reshare: []poollog.Move{move}}))
		w.logFalseSharing(move)
		w.keepsHistory(keys)
	})
}

// A thief of the hot key has closed a risked refresh. That generation looks new, and says nothing of the key's history.
func TestAGenerationSinceTheTakeoverOpensNoGateForTheOwnersWord(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		w.killEach(farFour...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		key := keys[0].Secret.PublicKey()
		w.pool.Risked = []tbls.PublicKey{key}
		w.fails("are left", w.refresh())
		w.pool.Risked = nil
		w.logFalseSharing(poollog.Move{Ticket: w.theValidator().Ticket, PublicKey: key, Generation: 1})
		w.refused("a fuller history", errorOf(w.importKeys(keys, 0)))
	})
}
