package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

type nodeUnderIzar struct {
	coordinator.Beacon
	chain *duty.Chain
}

func (n nodeUnderIzar) Chain(context.Context) (*duty.Chain, error) { return n.chain, nil }

func TestAnOrderThatOutlastsIzarGetsNoDeposit(t *testing.T) {
	for step, isMade := range map[string]bool{"dealing": false, "saving": true} {
		t.Run(step, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				chain := duty.NewChain(w.pool.Definition().Network, must(w.pool.ChainSpec()))
				chain.SetForks([]duty.Fork{{Name: duty.Izar}})
				fork := func() { w.pool.Beacon = nodeUnderIzar{w.pool.Beacon, chain} }
				w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{}))
				finish := w.pool.Create
				if isMade {
					w.at(step, 1, fork)
				} else {
					w.killedAt(step, 1, func(ctx context.Context) { _, _ = w.pool.Create(ctx) })
					fork()
					finish = w.pool.Resume
				}
				outcome := must(finish(w.Context()))
				w.equal("it names Izar", strings.Contains(fmt.Sprint(outcome.Failed), "since Izar"), true)
				w.equal("deposits, and whether the key is made",
					[]any{len(w.deposits("pool")), w.theValidator().Newest() != nil}, []any{0, isMade})
			})
		})
	}
}

// hideIzar dates that fork for the members, and gives the pool a node that was not upgraded and still gets blocks.
func (w *world) hideIzar(fork duty.Epoch) {
	old := duty.NewChain(w.pool.Definition().Network, must(w.pool.ChainSpec()))
	old.SetForks(w.chain.Forks())
	w.pool.Beacon = nodeUnderIzar{w.pool.Beacon, old}
	w.chain.SetForks(append(w.chain.Forks(), duty.Fork{Name: duty.Izar, Version: duty.Version{0x12}, Epoch: fork}))
}

func TestMembersSignNoDepositUnderAForkThatThePoolsNodesLack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		made := w.create(four)[0]
		w.pool.Beacon = registry{w, made.Credentials}
		w.hideIzar(w.epoch())
		_, outcome, err := w.pool.TopUp(w.Context(), nil, deposit.GweiPerEther)
		w.ok(err)
		w.fails("Izar has come", outcome)
		w.plan(four)
		w.fails("Izar has come", must(w.pool.Create(w.Context())))
		w.equal("deposits", len(w.deposits("pool")), 1)
	})
}

func TestNoDepositIsWrittenJustBeforeAForkThatThePoolsNodesLack(t *testing.T) {
	known.Bug(t, "W1865", "late deposits")
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("saving", 1, func() { w.hideIzar(w.epoch() + 3) })
		_, _ = w.pool.Create(w.Context())
		w.equal("late deposits", len(w.deposits("pool")), 0)
	})
}

// stuckNode is one that was not upgraded for a fork that has come.
type stuckNode struct{ coordinator.Beacon }

func (stuckNode) HeadSlot() duty.Slot { return 0 }

type deadNode struct{ coordinator.Beacon }

func (deadNode) Chain(context.Context) (*duty.Chain, error) { return nil, errors.New("down") }

func TestNoDepositIsWrittenUnlessANodeAtThePresentNamesTheForks(t *testing.T) {
	for _, step := range []string{"dealing", "saving"} {
		for _, isDead := range []bool{false, true} {
			t.Run(fmt.Sprint(step, ", dead: ", isDead), func(t *testing.T) {
				inWorld(t, 4, func(w *world) {
					healthy := w.pool.Beacon
					w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{}))
					w.killedAt(step, 1, func(ctx context.Context) { _, _ = w.pool.Create(ctx) })
					if w.pool.Beacon = (stuckNode{healthy}); isDead {
						w.pool.Beacon = deadNode{healthy}
					}
					w.fails("cannot find out whether the chain still takes deposits", must(w.pool.Resume(w.Context())))
					w.equal("deposits", len(w.deposits("pool")), 0)
					w.pool.Beacon = healthy
					w.done(w.pool.Resume(w.Context()))
					w.equal("deposits", len(w.deposits("pool")), 1)
				})
			})
		}
	}
}
