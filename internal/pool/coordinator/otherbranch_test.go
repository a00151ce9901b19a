package coordinator_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// In these tests a folder from before a takeover names a new guardian, and so keeps no note of that takeover. Its
// witnesses then come back, and show it to a command that needs no new mandate.

// underANewGuardian runs a test twice. A takeover of the folder's own makes the shown entries dropped ones.
func underANewGuardian(t *testing.T, witnesses []id, test func(w *world, nameGuardian func())) {
	t.Parallel()
	t.Run("the shown takeover is the last", func(t *testing.T) {
		inWorld(t, 10, func(w *world) { test(w, w.replaceTheGuardian) })
	})
	t.Run("the folder has taken over since", func(t *testing.T) {
		inWorld(t, 10, func(w *world) {
			test(w, func() {
				w.takeOver(coordinator.TakeoverOptions{Witnesses: witnesses})
				w.replaceTheGuardian()
			})
		})
	})
}

// bringBack starts some operators, and gives them the time to follow the folder's log if they will.
func (w *world) bringBack(ids ...id) {
	w.startEach(ids...)
	for range 3 {
		w.ok(w.pool.ReadAndConfirm(w.Context()))
		w.pass(duty.Epoch(poolDelay/epochLength) + 1)
	}
}

func (w *world) importAndForgetTheTakeover() []coordinator.WholeKey {
	keys := oneKey()
	w.importUnderAnUnknownTakeover(keys)
	w.forgetSignedTakeovers()
	return keys
}

func TestAnOpenImportIsNotDealtBesideAFormerGuardiansTakeover(t *testing.T) {
	underANewGuardian(t, farFour, func(w *world, nameGuardian func()) {
		w.killEach(9, 10)
		keys := w.importAndForgetTheTakeover()
		nameGuardian()
		w.reopenOffline()
		w.ok(w.pool.Apply(w.Context(), w.signOffline(errorOf(w.importTo(keys, farFour...)), "next")))
		w.bringBack(1, 2, 3, 4, 9, 10)
		w.importsNoSecondTime(keys)
	})
}

func TestALoggedImportGetsNoCertificateBesideAFormerGuardiansTakeover(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := w.importAndForgetTheTakeover()
		w.replaceTheGuardian()
		w.logImportWithNoCertificate(keys)
		w.startEach(four...)
		w.refused("takeover by an earlier guardian", errorOf(w.importTo(keys, farFour...)))
		w.certifiesNothing(keys)
	})
}

func TestALoggedImportGetsNoCertificateInALogThatLacksANotedTakeover(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		w.logImportWithNoCertificate(keys)
		old := w.store()
		w.killEach(farFour...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.swapOperators(four, farFour)
		w.reopenWithNotes(old)
		w.refused(lacksTakeover, errorOf(w.importTo(keys, farFour...)))
		w.certifiesNothing(keys)
	})
}

// logImportWithNoCertificate leaves what a command does that dies once its sharing is in the log.
func (w *world) logImportWithNoCertificate(keys []coordinator.WholeKey) {
	old := w.store()
	w.cutOffAt(keyapi.Commit.Name)
	w.fails("cut off", must(w.importTo(keys, farFour...)))
	w.reopenWithNotes(old)
	w.ok(w.pool.ReadLog(w.Context()))
}

// cutOffAt keeps one step from every operator, until the pool is opened again.
func (w *world) cutOffAt(step string) {
	w.intercept(w.everyone(), func(_ id, name string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
		if name == step {
			return make([]codec.Raw, len(qs)), slices.Repeat([]error{errors.New("cut off")}, len(qs))
		}
		return honest(qs)
	})
}

func (w *world) certifiesNothing(keys []coordinator.WholeKey) {
	w.Helper()
	for _, m := range farFour {
		if _, has := w.nodes[m].stored().Validators[keys[0].Secret.PublicKey()]; has {
			w.Errorf("operator %d has a certificate", m)
		}
	}
}

// moveAndForgetTheTakeover moves a key from 1 to 4 to 5 to 8, after a takeover. Then those are away, and 1 to 4,
// the folder and the guardian are back from before it.
func (w *world) moveAndForgetTheTakeover() tbls.PublicKey {
	w.ok(w.pool.SetWitnesses(w.Context(), four))
	key := w.create(four)[0].PublicKey
	w.killEach(9, 10)
	old, backups := w.store(), map[id]backup{}
	for _, m := range four {
		backups[m] = w.nodes[m].backUp()
	}
	w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
	w.done(w.pool.Move(w.Context(), []tbls.PublicKey{key}, farFour))
	w.killEach(1, 2, 3, 4, 5, 6, 7, 8)
	for m, b := range backups {
		w.nodes[m].loseLog(w.pool.State().Pool)
		w.nodes[m].restoreVault(b)
		w.nodes[m].restoreLog(b)
	}
	w.startEach(1, 2, 3, 4, 9, 10)
	w.forgetGuardiansNotes()
	w.reopen(old)
	return key
}

func TestAnOpenMoveIsNotDealtBesideAFormerGuardiansTakeover(t *testing.T) {
	underANewGuardian(t, four, func(w *world, nameGuardian func()) {
		key := w.moveAndForgetTheTakeover()
		nameGuardian()
		w.reopenOffline()
		draft := errorOf(w.pool.Move(w.Context(), []tbls.PublicKey{key}, []id{1, 2, 9, 10}))
		w.ok(w.pool.Apply(w.Context(), w.signOffline(draft, "next")))
		w.bringBack(farFour...)
		w.Logf("pool resume: %v", errorOf(w.pool.Resume(w.Context()))) // a refusal would do
		w.oneCommittee(key)
	})
}

func TestALoggedMoveIsNotHandedOverBesideAFormerGuardiansTakeover(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		key := w.moveAndForgetTheTakeover()
		w.replaceTheGuardian()
		w.cutOffAt(keyapi.Handover.Name)
		w.fails("cut off", must(w.pool.Move(w.Context(), []tbls.PublicKey{key}, []id{1, 2, 9, 10})))
		w.reopenOffline()
		w.bringBack(farFour...)
		w.Logf("pool resume: %v", errorOf(w.pool.Resume(w.Context()))) // a refusal would do
		w.oneCommittee(key)
	})
}

func TestTheMenderMovesNoKeyOfAFormerGuardiansTakeover(t *testing.T) {
	underANewGuardian(t, four, func(w *world, nameGuardian func()) {
		key := w.moveAndForgetTheTakeover()
		nameGuardian()
		w.ok(w.pool.SetWitnesses(w.Context(), []id{1, 2, 3, 10}))
		w.setRule(9, 10)
		w.copyFolder("service")
		w.bringBack(farFour...)
		w.nodes[4].kill()
		w.Log(w.runMender(4))
		w.oneCommittee(key)
	})
}

// The store has kept what they have shown.
func TestAFormerGuardiansTakeoverStillCountsOnceItsWitnessesAreAwayAgain(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := w.importAndForgetTheTakeover()
		w.replaceTheGuardian()
		w.startEach(four...)
		w.importsNoSecondTime(keys)
		w.killEach(four...)
		w.importsNoSecondTime(keys)
		w.done(w.importTo(oneKey(), farFour...))
	})
}
