package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// Witnesses 3 and 4 stand for v0.1.0: they vote, and hang up on a challenge. The other two have just been upgraded.
func TestARefreshGoesThroughWhileHalfOfTheWitnessesAreUpgraded(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.nodes[1].restart()
		w.nodes[2].restart()
		w.pass(1)
		w.cutAt(keyapi.AnswerChallenge.Name, []id{3, 4}, func() { w.done(w.pool.Refresh(w.Context(), nil)) })
	})
}
