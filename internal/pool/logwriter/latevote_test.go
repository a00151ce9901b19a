package logwriter

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// A vote takes a far witness longer than any other answer. It may be a member too, and can then deal only with the entry.
func TestAWitnessWhoseVoteIsLateStillGetsTheEntry(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		c.lose = func(to id, step string) bool {
			if to == 3 && step == keyapi.PrepareEntry.Name {
				time.Sleep(2 * stragglerWait)
			}
			return false
		}
		w.must(c.order(create(1)))
		if failures := c.Spread(w.Context()); len(failures) > 0 || w.stateAt(3).Height != 1 {
			w.Errorf("it has %d entries: %v", w.stateAt(3).Height, failures)
		}
		time.Sleep(c.Timeout)
	})
}
