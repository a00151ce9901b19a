package virtual_test

import (
	"context"
	"crypto/rand"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The history was exported a few epochs ago, and the key's former client has voted since.
func TestAKeyWithAnOldHistoryTakesItsLowestSourceFromTheClock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 2}"}, func(n *virtual.Network) {
		n.RunTo(0.7)
		n.Pool.Node.Use(virtual.Edit("/finality_checkpoints", func(answer virtual.Object) {
			addTo(dataOf(answer)["current_justified"].(virtual.Object), "epoch", -500)
		}))
		key := coordinator.WholeKey{Secret: must(tbls.GenerateKey(rand.Reader))}
		key.History = duty.Watermark{Source: n.Epoch() - 6, Target: n.Epoch() - 5}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Import(ctx, []coordinator.WholeKey{key}, 4, 0, planner.ValidatorOptions{})
		})
		low := n.Operator(1).Shares().Validators[key.Secret.PublicKey()].Newest().LowWatermark
		if low.Source != n.Epoch() {
			n.T.Errorf("in epoch %d the low watermark is %+v", n.Epoch(), low)
		}
	})
}
