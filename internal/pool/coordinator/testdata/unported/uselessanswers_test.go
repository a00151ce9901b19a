package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Witness 1 restarts. Witness 4 shows its standing, never votes, and gives witness 1 an answer that cannot count.
func TestALiarThatAnswersCanBeSaidToBeGone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		liar := []id{4}
		falsify(w, liar, keyapi.PrepareEntry, func(_ id, _ poollog.Proposal, v *poollog.Vote) { *v = poollog.Vote{} })
		falsify(w, liar, keyapi.AnswerChallenge, func(_ id, _ poollog.Challenge, a *poollog.Answer) {
			a.Forbidden = &poollog.Forbidden{HotKey: 1 << 60}
		})
		w.refused("so it is not gone", w.pool.SayGone(w.Context(), liar))
		w.swapOperators([]id{1}, nil)
		w.swapOperators(nil, []id{1})
		w.pass(1)
		w.refused("have not heard enough other witnesses", w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.refused("so it is not gone", w.pool.SayGone(w.Context(), []id{2}))
		w.ok(w.pool.SayGone(w.Context(), liar))
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
	})
}

// The liar also claims that it has not heard witness 2, and the guardian names that one. That must excuse nobody else.
func TestALiarThatBlamesAnHonestWitnessIsNotExcusedByIt(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		liar := []id{4}
		falsify(w, liar, keyapi.PrepareEntry, func(_ id, _ poollog.Proposal, v *poollog.Vote) { *v = poollog.Vote{} })
		falsify(w, liar, keyapi.AnswerChallenge, func(_ id, _ poollog.Challenge, a *poollog.Answer) {
			a.Forbidden = &poollog.Forbidden{HotKey: 1 << 60}
		})
		falsify(w, liar, keyapi.Standing, func(_ id, _ keyapi.None, s *poollog.Standing) {
			s.Challenge, s.Unheard = new(poollog.Challenge), []id{2, 999}
		})
		w.swapOperators([]id{1}, nil)
		w.swapOperators(nil, []id{1})
		w.pass(1)
		if w.pool.SayGone(w.Context(), []id{2}) == nil || w.pool.SetDelay(w.Context(), 2*poolDelay) == nil {
			w.Error("witness 1 is said to vote, and has not heard the liar")
		}
		w.ok(w.pool.SayGone(w.Context(), liar))
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
	})
}
