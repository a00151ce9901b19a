package coordinator_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// The members of generation 1 have lost it, and two members of generation 2 are out of reach.
func TestNoEarlierGenerationIsDealtAgainWhileTheNewestIsOnlySilent(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		key := w.create(four)[0].PublicKey
		w.done(w.refresh(), nil)
		w.pass(1)
		w.done(w.pool.Move(w.Context(), []tbls.PublicKey{key}, []id{1, 2, 5, 6}))
		w.pass(1)
		w.hooks(func(_, _ id, _ []byte) []byte { return nil }, func(of id, _ bool, _ []byte) error {
			if of > 4 {
				return errors.New("connection reset")
			}
			return nil
		})
		w.loseGeneration(key, 1, 3, 4)
		_, _ = w.pool.Resume(w.Context()) // a refusal would do
		if v := w.theValidator(); len(v.Generations[1].Sharings) > 1 || v.Open != nil {
			w.Error("generation 1 was ordered again")
		}
	})
}
