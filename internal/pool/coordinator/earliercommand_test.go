package coordinator_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// Witnesses 3 and 4 stand for v0.1.0, and so does the command: it shows no witness the others' prepares.
func TestAnEarlierCommandRefreshesWhileHalfOfTheWitnessesAreUpgraded(t *testing.T) {
	known.Bug(t, "M78", `the refresh is refused: .*too few of the pool's witnesses agree`)
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.nodes[1].restart()
		w.nodes[2].restart()
		w.pass(1)
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && (asksFor(b, keyapi.PrepareAfter.Name) || of >= 3 && asksFor(b, keyapi.AnswerChallenge.Name)) {
				return errors.New("connection reset")
			}
			return nil
		})
		if err := errorOf(w.pool.Refresh(w.Context(), nil)); err != nil {
			w.Errorf("the refresh is refused: %v", err)
		}
	})
}
