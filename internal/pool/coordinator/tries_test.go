package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// undealtJob returns the one validator of a job that was killed after its mandate.
func (w *world) undealtJob() *poolstate.Validator {
	w.delegate(delegation(5, 0))
	w.beforeDealing(func(ctx context.Context) {
		_, _, _ = w.pool.CreateOnce(ctx, coordinator.Request{Name: "job", Count: 1})
	})
	first := w.theValidator()
	w.sendGuardianAway()
	return first
}

func TestAMembersRestartCostsAJobNoSecondOrder(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		member := w.nodes[w.undealtJob().Open.Members[0]]
		member.kill()
		w.at("waiting before a member is given up", 1, member.start)
		w.createOnce("job", 1)
		w.equal("validators", w.pool.State().Count(), 1)
	})
}

func TestAJobHandsOutOneDepositWhicheverTryIsMadeFirst(t *testing.T) {
	for name, firstWins := range map[string]bool{"the first": true, "the second": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				first := w.undealtJob()
				member := w.nodes[first.Open.Members[0]]
				makeFirst := func() { // as another copy of the pool does
					member.start()
					w.pass(1)
					state := w.pool.State()
					session := dkg.NewSession(state, first, nil, state.Expiry(time.Now()))
					w.logAsThief(state, must(w.dealAsThief(session)), session.Expiry, nil)
					w.pass(1)
				}
				if member.kill(); firstWins {
					w.at("dealing", 1, makeFirst)
				}
				_, _, _ = w.pool.CreateOnce(w.Context(), coordinator.Request{Name: "job", Count: 1})
				if !firstWins {
					makeFirst()
				}
				got := w.createOnce("job", 1)[0].PublicKey
				w.equal("it is the first try's", got == w.pool.State().Validator(first.ValidatorID).PublicKey, firstWins)
				w.equal("keys", w.pool.State().Count(), 2)
				// Only the second try is made here, so only its deposit can be a fresh one.
				w.equal("the second try has a deposit", len(w.deposits("pool")) > 0, !firstWins)
			})
		})
	}
}

func TestADelegatedPlanExchangesAMemberThatHasDied(t *testing.T) {
	known.Bug(t, "P911", "1 of 1 validators are not done")
	inWorld(t, 5, func(w *world) {
		w.delegate(delegation(5, 0))
		w.sendGuardianAway()
		w.ok(lastError(w.pool.PlanOnce(w.Context(), []int{4}, nil, planner.ValidatorOptions{})))
		w.at("dealing", 1, func() { w.nodes[w.theValidator().Open.Members[0]].kill() })
		must(w.pool.Create(w.Context()))
		w.done(w.pool.Create(w.Context()))
	})
}
