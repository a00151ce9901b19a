package coordinator_test

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The folder has cancelled a takeover that was finished, so only the operators' whole logs tell of it.
// A replacement asks twice whether there is one, and those logs are fetched once.
func TestAnUnknownTakeoverThatCannotBeNotedHoldsAReplacementBack(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		w.create([]id{5, 6, 7, 9})
		w.killEach(farFour...)
		options := coordinator.TakeoverOptions{Witnesses: four, Confirm: func([]poollog.Decided) error { return nil }}
		must(w.pool.TakeOver(w.Context(), options))
		old := w.store()
		w.pass(duty.Epoch(poolDelay/epochLength) + 1)
		must(w.pool.TakeOver(w.Context(), coordinator.TakeoverOptions{}))
		w.nodes[9].kill()
		w.swapOperators(four, farFour)
		w.forgetGuardiansNotes()
		w.reopen(old)
		w.refused("may still be carried out", errorOf(w.pool.Cancel(w.Context(), nil)))
		w.forgetGuardiansNotes()
		w.startEach(four...)

		notes := w.path("pool", coordinator.TakeoversDir)
		w.ok(os.RemoveAll(notes))
		w.ok(os.Symlink(w.path("nowhere", "at all"), notes))
		w.refused("make that writable", errorOf(w.pool.Replace(w.Context(), 9, 8)))
		w.ok(os.Remove(notes))
		w.refused(lacksTakeover, errorOf(w.pool.Replace(w.Context(), 9, 8)))
	})
}
