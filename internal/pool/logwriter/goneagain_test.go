package logwriter

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Witness 1 was away when the guardian named it, and is back. Then witness 4 dies, and is named too.
func TestAWitnessThatWasCalledGoneAndIsBackIsHeardAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		w.must(c.order(create(1)))
		w.start(2)
		w.must(c.bring(2, poollog.Answers{Gone: c.wordGone(ids{1}, testpool.GuardianKey)}))

		later := w.command(testpool.HotKey)
		later.lose = func(to id, _ string) bool { return to == 4 }
		later.Gone = func(ids) *poollog.Mandate { return c.wordGone(ids{4}, testpool.GuardianKey) }
		_ = later.GatherWitnesses(w.Context())
		w.must(later.order(create(2)))
	})
}
