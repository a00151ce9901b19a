package coordinator_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The witnesses are away, so the guardian takes over, and a key is imported. Then all who know of that are away, the
// first witnesses are back, and the pool's store is from before the takeover. Nobody lies, and no operator loses a file.
func (w *world) importUnderAnUnknownTakeover(keys []coordinator.WholeKey) {
	var old []byte
	w.loseWitnesses(func() { old = w.store() })
	w.pool.Risked = publicKeys(keys) // which is true
	w.done(w.importTo(keys, four...))
	w.swapOperators(four, farFour)
	w.reopen(old)
}

func TestWitnessesThatHaveMissedATakeoverLetNoSecondCommitteeIn(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importUnderAnUnknownTakeover(keys)
		w.Logf("the second import: %v", errorOf(w.importTo(keys, farFour...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

// The first witnesses have dropped nothing, and say so.
func TestASecondTakeoverHidesNoFirstOneThatTheFolderLacks(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importUnderAnUnknownTakeover(keys)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		_, err := w.importTo(keys, farFour...)
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.refused("op1, op2, op3, op4 were witnesses", err)

		other := oneKey()
		w.pool.Risked = publicKeys(other)
		w.done(w.importTo(other, farFour...))
	})
}

func TestATakeoverThatWasNeverFinishedHoldsNothingUpWhileItsWitnessesAnswer(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		signed := coordinator.TakeoverOptions{Witnesses: farFour, Confirm: func([]poollog.Decided) error { return nil }}
		must(w.pool.TakeOver(w.Context(), signed))
		must(w.pool.Cancel(w.Context(), nil))
		w.nodes[8].kill()
		w.done(w.importTo(oneKey(), four...))

		w.nodes[7].kill()
		w.refused("the guardian has signed a takeover", errorOf(w.importTo(oneKey(), four...)))
		w.forgetSignedTakeovers()
		w.done(w.importTo(oneKey(), four...))
	})
}

func (w *world) forgetSignedTakeovers() {
	for _, path := range must(filepath.Glob(w.path("pool.guardian.takeover-*"))) {
		w.ok(os.Remove(path))
	}
	w.reopen(w.store())
}

// The guardian's key is from a backup too. So nothing in reach is from after the takeover.
func TestAGuardianThatHasForgottenItsTakeoverLetsNoSecondCommitteeIn(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S31", importedTwice)
	shape{operators: 8, capacity: 10}.run(t, func(w *world) {
		keys := oneKey()
		w.importUnderAnUnknownTakeover(keys)
		w.forgetSignedTakeovers()
		w.Logf("the second import: %v", errorOf(w.importTo(keys, farFour...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

func TestADraftSaysWhichTakeoversItFollowsAndWhichKeysItRisks(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.loseWitnesses(func() {})
		w.reopenOffline()
		w.pool.Risked = append(publicKeys(oneKey()), publicKeys(keys)...)
		draft, _ := errors.AsType[*coordinator.UnsignedError](errorOf(w.importTo(keys, four...)))
		if draft == nil || !slices.Equal(draft.Risked, publicKeys(keys)) {
			w.Fatalf("the draft is %+v, and must risk the imported key alone", draft)
		}
		file := &poollog.MandateFile{Mandates: draft.Mandates, Takeovers: draft.Takeovers}
		w.ok(coordinator.CheckDraftFollowsTakeovers(w.path("pool.guardian"), file))
	})
}
