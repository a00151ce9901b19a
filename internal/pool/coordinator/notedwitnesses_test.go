package coordinator_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

var latecomers = []id{9, 10, 11, 12}

// noteByIDsAlone leaves the guardian's notes as an earlier build wrote them.
func (w *world) noteByIDsAlone() {
	for _, path := range must(filepath.Glob(w.path("pool.guardian.takeover-*"))) {
		w.ok(manifest.Save(path, poollog.MandateFile{Mandates: must(poollog.LoadMandateFile(path)).Mandates}))
	}
}

// withEitherNote gives a test the function that it calls once the guardian has signed. Operators 9 to 12 are not admitted.
func withEitherNote(t *testing.T, test func(w *world, signed func())) {
	for name, isOld := range map[string]bool{"by identities": false, "by ids alone": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape{operators: 8, strangers: 4, capacity: 10}.run(t, func(w *world) {
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				test(w, func() {
					if isOld {
						w.noteByIDsAlone()
					}
				})
			})
		})
	}
}

func (w *world) signUnfinishedTakeover(witnesses []id) {
	options := coordinator.TakeoverOptions{Witnesses: witnesses, Confirm: func([]poollog.Decided) error { return nil }}
	must(w.pool.TakeOver(w.Context(), options))
	must(w.pool.Cancel(w.Context(), nil))
}

func (w *world) admitEach(ids ...id) {
	for _, m := range ids {
		w.admit(m)
	}
}

// admitNamesakes gives some ids to other operators than those that have had them.
func (w *world) admitNamesakes(ids ...id) {
	for _, m := range ids {
		w.nodes[m].last.running.Wait()
		w.nodes[m] = w.newNode(m, 10)
		w.nodes[m].folder += "-other"
	}
	w.serve(w.pool.Definition())
	w.startEach(ids...)
	w.admitEach(ids...)
}

// There is no second takeover. Other witnesses have decided the first admissions, and the first ones know of nothing.
func TestNamesakesDoNotSayThatALaterTakeoverWasNeverFinished(t *testing.T) {
	t.Parallel()
	withEitherNote(t, func(w *world, signed func()) {
		old := w.store()
		w.killEach(four...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		w.forgetSignedTakeovers()
		w.admitEach(latecomers...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: latecomers})
		signed()

		w.swapOperators(slices.Concat(farFour, latecomers), four)
		w.reopen(old)
		w.admitNamesakes(latecomers[:3]...)
		w.refused("the guardian has signed a takeover", errorOf(w.importTo(oneKey(), four...)))
	})
}

func TestAnUnfinishedTakeoverWhoseKeptEntryIsDroppedHoldsNothingUp(t *testing.T) {
	t.Parallel()
	withEitherNote(t, func(w *world, signed func()) {
		w.admitEach(latecomers...)
		kept := w.pool.State().Height
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		w.signUnfinishedTakeover(latecomers)
		signed()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept, Witnesses: four})
		w.done(w.importTo(oneKey(), four...))
	})
}

// The dropped entries show who had those ids, but not whether the takeover was finished.
func TestNamesakesDoNotAnswerForWitnessesWhoseAdmissionIsDropped(t *testing.T) {
	t.Parallel()
	withEitherNote(t, func(w *world, signed func()) {
		kept := w.pool.State().Height
		w.admitEach(latecomers...)
		w.signUnfinishedTakeover(latecomers)
		signed()
		w.killEach(latecomers...)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept, Witnesses: four})
		w.admitNamesakes(latecomers[:3]...)
		w.refused("operator 9, operator 10, operator 11, operator 12 were witnesses", errorOf(w.importTo(oneKey(), four...)))
	})
}

func TestTheDraftOfATakeoverSaysWhoItsWitnessesAre(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.reopenOffline()
		options := coordinator.TakeoverOptions{Witnesses: farFour, Confirm: func([]poollog.Decided) error { return nil }}
		draft, _ := errors.AsType[*coordinator.UnsignedError](errorOf(w.pool.TakeOver(w.Context(), options)))
		if draft == nil || !w.pool.State().Lists(draft.Witnesses, farFour) {
			w.Fatalf("the draft is %+v", draft)
		}
	})
}
