package coordinator_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// besideAFormerGuardiansTakeover leaves 1 to 4 running on a branch that has an import, and not our guardian.
func (w *world) besideAFormerGuardiansTakeover() []coordinator.WholeKey {
	keys := w.importAndForgetTheTakeover()
	w.replaceTheGuardian()
	w.startEach(four...)
	return keys
}

func TestATakeoverNamesNoWitnessesThatDoNotKnowItsGuardian(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.besideAFormerGuardiansTakeover()
		options := coordinator.TakeoverOptions{Witnesses: four, Confirm: func([]poollog.Decided) error { return nil }}
		w.refused("under another guardian", errorOf(w.pool.TakeOver(w.Context(), options)))
		w.takeOver(coordinator.TakeoverOptions{})
		if witnesses := w.pool.State().Witnesses.IDs(); !slices.Equal(witnesses, farFour) {
			w.Errorf("the witnesses are %v", witnesses)
		}
	})
}

func TestNoWitnessesAreNamedThatDoNotTakeTheLog(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.besideAFormerGuardiansTakeover()
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		w.refused("do not take this log", w.pool.SetWitnesses(w.Context(), four))
		w.ok(w.pool.SetWitnesses(w.Context(), nil))
		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
	})
}

func TestNoRefusalPromisesThatAFormerGuardiansSharingComesBack(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := w.besideAFormerGuardiansTakeover()
		refusals := []error{errorOf(w.importTo(keys, farFour...))}
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		for _, err := range append(refusals, errorOf(w.importTo(keys, farFour...)), w.pool.AppendDropped(w.Context())) {
			w.refused("a folder that has that branch", err)
			if strings.Contains(err.Error(), "until it succeeds") || strings.Contains(err.Error(), "name witnesses") {
				w.Errorf("the advice cannot be followed: %v", err)
			}
		}
	})
}
