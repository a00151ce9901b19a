package coordinator_test

import (
	"testing"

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
