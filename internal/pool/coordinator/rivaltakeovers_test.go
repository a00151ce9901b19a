package coordinator_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// importsNoSecondTime is for a folder and a guardian that have no note of a takeover, whose witnesses run and answer.
func (w *world) importsNoSecondTime(keys []coordinator.WholeKey) {
	w.Helper()
	w.Logf("the second import: %v", errorOf(w.importTo(keys, farFour...))) // a refusal would do
	w.oneCommittee(keys[0].Secret.PublicKey())
}

// They refuse it, since they have retired one of its witnesses. So they have dropped nothing.
func TestOperatorsThatRefuseASecondTakeoverShowTheFirst(t *testing.T) {
	for name, before := range map[string]func(*world){
		"admitted":       func(*world) {},
		"retired":        func(w *world) { w.retire(four...) },
		"a new guardian": (*world).replaceTheGuardian,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				keys := oneKey()
				var old []byte
				w.loseWitnesses(func() { old = w.store() })
				w.retire(8)
				w.pool.Risked = publicKeys(keys)
				w.done(w.importTo(keys, four...))
				w.swapOperators(four, farFour)
				w.forgetGuardiansNotes()
				w.reopen(old)
				before(w)
				w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
				w.startEach(four...)
				w.importsNoSecondTime(keys)
				w.pool.Risked = publicKeys(keys) // which is no longer a risk, but a certainty
				w.importsNoSecondTime(keys)
			})
		})
	}
}

// The folder is from the takeover's delay, so it sees the takeover wait.
func TestATakeoverThatIsCancelledTooLateStillCounts(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		w.killEach(farFour...)
		options := coordinator.TakeoverOptions{Witnesses: four, Confirm: func([]poollog.Decided) error { return nil }}
		must(w.pool.TakeOver(w.Context(), options))
		old := w.store()
		w.pass(duty.Epoch(poolDelay/epochLength) + 1)
		must(w.pool.TakeOver(w.Context(), coordinator.TakeoverOptions{}))
		w.pool.Risked = publicKeys(keys)
		w.done(w.importTo(keys, four...))
		w.swapOperators(four, farFour)
		w.forgetGuardiansNotes()
		w.reopen(old)
		w.refused("may still be carried out", errorOf(w.pool.Cancel(w.Context(), nil)))
		w.forgetGuardiansNotes()
		w.startEach(four...)
		w.importsNoSecondTime(keys)

		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.importTo(oneKey(), farFour...))
	})
}

// The folder has retired the first takeover's witnesses, so it follows neither.
func TestATakeoverOfALaterGuardianHidesNoneOfOurs(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		var old []byte
		w.loseWitnesses(func() { old = w.store() })
		w.replaceTheGuardian()
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.pool.Risked = publicKeys(keys)
		w.done(w.importTo(keys, four...))
		w.swapOperators(four, farFour)
		w.forgetGuardiansNotes()
		w.reopen(old)
		w.retire(four...)
		w.startEach(four...)
		w.importsNoSecondTime(keys)
	})
}

// The former guardian can have made that branch up, so it holds only the keys that it names.
func TestANewGuardianHidesNoKeyOfAnUnknownTakeover(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importUnderAnUnknownTakeover(keys)
		w.forgetSignedTakeovers()
		w.replaceTheGuardian()
		w.startEach(four...)
		w.importsNoSecondTime(keys)
		w.done(w.importTo(oneKey(), farFour...))
	})
}

// Operator 4 was away when the takeover was finished, so no log in reach has it. Our log cannot hold its notice.
func TestATakeoverCountsThoughAnOperatorShowsOnlyItsNotice(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		keys, next := oneKey(), []id{1, 2, 3, 9}
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		old := w.store()
		w.killEach(farFour...)
		options := coordinator.TakeoverOptions{Witnesses: next, Confirm: func([]poollog.Decided) error { return nil }}
		must(w.pool.TakeOver(w.Context(), options))
		w.nodes[4].kill()
		w.pass(duty.Epoch(poolDelay/epochLength) + 1)
		must(w.pool.TakeOver(w.Context(), coordinator.TakeoverOptions{}))
		w.pool.Risked = publicKeys(keys)
		w.done(w.importTo(keys, next...))
		w.swapOperators(next, farFour)
		w.forgetGuardiansNotes()
		w.reopen(old)
		w.retire(9)
		w.nodes[4].start()
		w.importsNoSecondTime(keys)
	})
}

// The guardian has replaced one takeover by another, and has cancelled that. Then the first one's witnesses leave.
func TestALiarCannotBringBackANoteThatWasSetAside(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		options := coordinator.TakeoverOptions{Witnesses: farFour, Confirm: func([]poollog.Decided) error { return nil }}
		must(w.pool.TakeOver(w.Context(), options))
		replaced := w.pool.Waiting()[0].Mandate
		time.Sleep(time.Second)
		w.signUnfinishedTakeover(four)
		w.killEach(7, 8)
		w.intercept([]id{9}, func(_ id, name string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
			answers, refusals := honest(qs)
			switch name {
			case keyapi.Standing.Name:
				answers[0] = codec.Marshal(poollog.Standing{Head: poollog.Head{Takeover: replaced.Takeover.Number}})
			case keyapi.Fetch.Name:
				answers[0] = codec.Marshal([]poollog.Decided{{Entry: poollog.TakeoverEntry(replaced)}})
			}
			return answers, refusals
		})
		w.forgetGuardiansNotes()
		w.refused(lacksTakeover, errorOf(w.importTo(oneKey(), four...)))
		for _, note := range must(filepath.Glob(w.path("pool", coordinator.TakeoversDir, "*.json"))) {
			w.ok(os.Rename(note, note+".unfinished"))
		}
		w.done(w.importTo(oneKey(), four...))
	})
}

func TestAMenderWorksFromItsOwnFolderAfterATakeover(t *testing.T) {
	underRule(t, []id{1, 2, 3, 8}, func(w *world) {
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.setRule(9, 10)
		w.nodes[8].kill()
		said := w.runMender(4)
		w.ok(w.pool.ReadLog(w.Context()))
		if slices.Contains(w.theValidator().Newest().Members, 8) {
			w.Errorf("the seat is not mended, and the mender has said: %s", said)
		}
	})
}
