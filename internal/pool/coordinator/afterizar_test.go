package coordinator_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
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
