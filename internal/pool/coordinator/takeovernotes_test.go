package coordinator_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

const lacksTakeover = "the guardian has signed a takeover"

func (w *world) guardiansNotes() []string {
	return must(filepath.Glob(w.path("pool.guardian.takeover-*")))
}

func (w *world) forgetGuardiansNotes() {
	for _, path := range w.guardiansNotes() {
		w.ok(os.Remove(path))
	}
}

// takeOverUnknown has 5 to 8 take over from 1 to 4, and then go away while those come back. It returns the store of before.
func (w *world) takeOverUnknown() (old []byte) {
	old = w.store()
	others := slices.DeleteFunc(w.everyone(), func(m id) bool { return slices.Contains(farFour, m) })
	w.killEach(others...)
	w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
	w.swapOperators(farFour, others)
	return old
}

func TestAFolderRemembersATakeoverThatItsStoreAndTheGuardianHaveForgotten(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		old := w.takeOverUnknown()
		w.forgetGuardiansNotes()
		w.reopenWithNotes(old)
		w.refused(lacksTakeover, errorOf(w.importTo(oneKey(), four...)))

		w.startEach(farFour...)
		w.done(w.importTo(oneKey(), four...))
	})
}

func TestNoDroppedSharingComesBackInALogThatLacksALaterTakeover(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.done(w.importTo(oneKey(), four...))
		w.takeOver(coordinator.TakeoverOptions{Keep: new(uint64(0)), Witnesses: four})
		w.reopen(w.takeOverUnknown())
		w.refused(lacksTakeover, w.pool.AppendDropped(w.Context()))
	})
}

func TestNoMandateIsDealtInALogThatLacksALaterTakeover(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.create(four)
		w.reopenOffline()
		signed := w.signOffline(errorOf(w.pool.Refresh(w.Context(), nil)), "pool.guardian")
		w.reopen(w.store())
		w.reopenWithNotes(w.takeOverUnknown())
		w.reopenOffline()
		w.ok(w.pool.Apply(w.Context(), signed))
		w.refused(lacksTakeover, errorOf(w.pool.Resume(w.Context())))
		if generations := len(w.theValidator().Generations); generations != 1 {
			w.Errorf("the key has %d generations", generations)
		}
	})
}

func TestTheStandingRuleMovesNothingInALogThatLacksALaterTakeover(t *testing.T) {
	underRule(t, four, func(w *world) {
		w.reopenWithNotes(w.takeOverUnknown())
		w.reopenOffline()
		w.refused(lacksTakeover, errorOf(w.pool.Mend(w.Context(), 4)))
	})
}

// The first witnesses are back from backups that lack the admission of the takeover's. No note is left.
func TestATakeoverThatAnOperatorShowsCountsThoughTheFolderCannotFollowIt(t *testing.T) {
	t.Parallel()
	shape{operators: 8, strangers: 4, capacity: 10}.run(t, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.killEach(6, 7, 8)
		old, backups := w.store(), map[id]backup{}
		for _, m := range four {
			backups[m] = w.nodes[m].backUp()
		}
		w.admitEach(latecomers...)
		w.killEach(four...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: latecomers})
		w.killEach(append([]id{5}, latecomers...)...)
		for m, b := range backups {
			w.nodes[m].loseLog(w.pool.State().Pool)
			w.nodes[m].restoreVault(b)
			w.nodes[m].restoreLog(b)
		}
		w.startEach(four...)
		w.forgetGuardiansNotes()
		w.reopen(old)
		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))

		w.nodes[5].start()
		w.refused(lacksTakeover, errorOf(w.importTo(oneKey(), four...)))
		w.nodes[5].kill()
		w.refused(lacksTakeover, errorOf(w.importTo(oneKey(), four...)))
	})
}

func TestAnImportAsksTheOperatorsThatAFolderHasRetiredForBeingAway(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importUnderAnUnknownTakeover(keys)
		w.forgetSignedTakeovers()
		w.retire(four...)
		w.startEach(four...)
		w.Logf("the second import: %v", errorOf(w.importTo(keys, farFour...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

func TestALiarShutsTheGateWithNoTakeoverThatIsForgedCancelledOrFarAhead(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		takeover := func(at time.Time) poollog.Order {
			return poollog.Order{Takeover: &poollog.Takeover{Number: poollog.MomentOf(at), Witnesses: latecomers}}
		}
		shown := map[id]poollog.Mandate{
			5: w.hotKey().mandates(takeover(time.Now()))[0],
			6: w.bothKeys().mandates(takeover(time.Now().AddDate(1, 0, 0)))[0],
			7: w.bothKeys().mandates(takeover(time.Now().Add(time.Second)))[0],
		}
		cancelled := shown[7]
		cancellation := w.bothKeys().mandates(poollog.Order{Cancel: []manifest.Digest{cancelled.Digest()}})[0]
		w.ok(ask(w.bothKeys().connect(1), keyapi.Notify, cancellation))
		liars := []id{5, 6, 7}
		w.intercept(liars, func(m id, name string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
			answers, refusals := honest(qs)
			switch name {
			case keyapi.Standing.Name:
				answers[0] = codec.Marshal(poollog.Standing{Head: poollog.Head{Takeover: shown[m].Takeover.Number}})
			case keyapi.Fetch.Name:
				answers[0] = codec.Marshal([]poollog.Decided{{Entry: poollog.TakeoverEntry(shown[m])}})
			}
			return answers, refusals
		})
		w.done(w.importTo(oneKey(), four...))
	})
}

// offlineImport drafts an import, and returns what the guardian on another machine says to it.
func (w *world) offlineImport() error {
	w.reopenOffline()
	err := errorOf(w.importTo(oneKey(), four...))
	draft, isDraft := errors.AsType[*coordinator.UnsignedError](err)
	if !isDraft {
		return err
	}
	file := &poollog.MandateFile{Mandates: draft.Mandates, Takeovers: draft.Takeovers}
	return coordinator.CheckDraftFollowsTakeovers(w.path("pool.guardian"), file)
}

func TestAnOfflineGuardianSignsAfterItsTakeoverWasDropped(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		w.takeOver(coordinator.TakeoverOptions{Keep: new(uint64(0)), Witnesses: four})
		w.ok(w.offlineImport())
	})
}

func TestAnOfflineGuardiansAdviceOnAnUnknownTakeoverHolds(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.signUnfinishedTakeover(farFour)
		w.ok(os.RemoveAll(w.path("pool", coordinator.TakeoversDir))) // as if the guardian had signed on another machine
		note := w.guardiansNotes()[0]
		w.refused("Copy "+must(filepath.EvalSymlinks(note))+" into takeovers/", w.offlineImport())
		w.ok(disk.Save(w.path("pool", coordinator.TakeoversDir, filepath.Base(note)), must(os.ReadFile(note))))
		w.ok(w.offlineImport())
		w.killEach(7, 8)
		w.refused("Bring them back", w.offlineImport())
	})
}
