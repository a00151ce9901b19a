package coordinator_test

import (
	"context"
	"errors"
	"math/big"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func (w *world) giveSpares(p *coordinator.Pool, nodes ...uint32) {
	p.Executions = []*execution.Client{p.Execution}
	for _, node := range nodes {
		p.Executions = append(p.Executions, w.ledger.Connect(w.Context(), node))
	}
}

func TestACommandGoesToASpareExecutionNodeAtAnyStep(t *testing.T) {
	for _, step := range []string{"reading", "sending the transactions", "sending the claims", "proving", "waiting for finality"} {
		for _, isDown := range []bool{true, false} {
			t.Run(step, func(t *testing.T) {
				inWorld(t, 4, func(w *world) {
					w.giveSpares(w.pool, poolsNode+1, poolsNode+2)
					w.ledger.SetFault(poolsNode+1, ledger.Fault{Lag: 3 * slotsPerEpoch})
					hasFailed := false
					w.at(step, 1, func() {
						hasFailed = true
						w.ledger.SetFault(poolsNode, ledger.Fault{Down: isDown, StuckAt: w.slot()})
					})
					ctx, cancel := context.WithTimeout(w.Context(), 30*epochLength)
					defer cancel()
					o := w.done(rivals{world: w, keys: wholeKeys(1)}.importInto(ctx, w.pool))
					w.equal("done, beside a failed node", []any{o.Done, hasFailed}, []any{1, true})
				})
			})
		}
	}
}

func TestAMenderGoesToASpareExecutionNode(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.ledger.SetFault(poolsNode, ledger.Fault{Down: true})
		w.nodes[8].kill()
		w.says(w.runReplacer(4+poolstate.Lead), "The auto-replacer has replaced op8")
	})
}

func TestTheStatusShowsAClaimThatIsHeldForNothing(t *testing.T) {
	withRival(t, func(r rivals) {
		key := []tbls.PublicKey{r.keys[0].Secret.PublicKey()}
		expect := func(when string, want []tbls.PublicKey) {
			reader := r.openReadOnly()
			r.equal(when, must(reader.Summary(r.Context())).Log.IdleClaims, want)
		}
		r.claimOnly()
		expect("after a killed import", key)
		r.done(r.importInto(r.Context(), r.pool))
		expect("while it signs", nil)
		r.pass(3)
		r.stop()
		expect("after its stop", key)
		r.release()
		expect("after its release", nil)
	})
}

func TestThePayersEtherCanBeTakenOut(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		account, _, err := w.pool.Payer(w.Context())
		w.ok(err)
		funds := wallet.Cost(40*wallet.Gwei, wallet.Gwei, 0) // more than one call can carry
		w.ledger.SetFunds(account, funds)
		empty := func(to duty.Address, answer error) (*big.Int, error) {
			return w.pool.EmptyPayer(w.Context(), to, func(*big.Int) error { return answer })
		}
		w.refused("own account", errorOf(empty(account, nil)))
		w.refused("no", errorOf(empty(duty.Address{9}, errors.New("no"))))
		w.equal("transactions", must(w.pool.Execution.PendingNonce(w.Context(), account)), 0)

		sent, little := must(empty(duty.Address{9}, nil)), big.NewInt(1e6*wallet.Gwei)
		_, left, err := w.pool.Payer(w.Context())
		if w.ok(err); left.Cmp(little) > 0 || new(big.Int).Sub(funds, sent).Cmp(little) > 0 {
			w.Errorf("%v wei were sent, and %v are left", sent, left)
		}
		w.equal("a second run", must(empty(duty.Address{9}, nil)), 0)
	})
}
