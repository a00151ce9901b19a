package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestACommandSaysThatAnOpenStopKeepsItFromResharing(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		w.pass(3)
		w.clearDoppelgangerChecks()
		w.orderStop(keys[0].Secret)
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsStop {
			w.Errorf("the key needs %q", needs)
		}

		const isOpen = "its stop is open"
		w.fails(isOpen, must(w.pool.Refresh(w.Context(), nil)))
		w.fails(isOpen, must(w.pool.Resize(w.Context(), nil, 7)))
		w.fails(isOpen, must(w.pool.Move(w.Context(), nil, []id{1, 2, 3, 5})))
		w.fails(isOpen, must(w.pool.Replace(w.Context(), 4)))
		w.done(w.pool.Resize(w.Context(), nil, 4))
		w.done(w.pool.Replace(w.Context(), 7))
		if !w.theValidator().Stopping() {
			w.Fatal("the stop is no longer open")
		}

		must(w.pool.Discard(w.Context()))
		w.done(w.pool.Replace(w.Context(), 4))
		w.pass(2)
		w.signsWith(1)
	})
}

// The key signs on, although the log no longer counts its seats.
func TestACommandSaysThatAStalledStopKeepsItFromResharing(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		w.pass(3)
		w.clearDoppelgangerChecks()
		w.cutAt(keyapi.Handover.Name, nil, func() { _, _ = w.stop(keys[0].Secret) })

		const isStalled = "its stop is unfinished"
		w.fails(isStalled, must(w.pool.Refresh(w.Context(), nil)))
		w.fails(isStalled, must(w.pool.Replace(w.Context(), 4)))
		w.done(w.pool.Replace(w.Context(), 6))

		w.pass(2)
		must(w.stop(keys[0].Secret))
		w.done(w.pool.Refresh(w.Context(), nil))
		w.done(w.pool.Replace(w.Context(), 4))
	})
}

// A takeover has ended the stop, so the owner may have destroyed the keystore. The whole folder is from before that,
// and so are the members and the witnesses that answer. Nothing tells the command of the takeover.
func TestAFolderThatKnowsOfNoTakeoverFinishesNoStopWithoutTheKeystore(t *testing.T) {
	for name, isLogged := range map[string]bool{"the stop is open": false, "the stop is logged": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				keys := oneKey()
				w.done(w.importTo(keys, four...))
				w.pass(3)
				w.clearDoppelgangerChecks()
				c, before := w.certificateOf(keys[0].Secret.PublicKey()), w.store()
				w.killEach(farFour...)
				w.orderStop(keys[0].Secret)
				if isLogged {
					w.cutAt(keyapi.Handover.Name, nil, func() { _, _ = w.stop(keys[0].Secret) })
				}
				old := w.store()
				w.swapOperators(four, farFour)
				w.reopen(before)
				w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})

				w.swapOperators(farFour, four)
				w.forgetGuardiansNotes()
				w.reopen(old)
				w.reopenOffline()
				outcome := must(w.pool.Resume(w.Context()))
				w.pass(2)
				w.eraseOldShares()
				for _, m := range four {
					if !w.nodes[m].stored().Validators[c.PublicKey].Held() {
						w.Fatalf("operator %d has erased its share", m)
					}
				}
				w.fails("with the keystore", outcome)
			})
		})
	}
}
