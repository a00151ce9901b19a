package virtual_test

import (
	"crypto/rand"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The key's former client has voted since its history was exported, and until the check began. No node tells the source.
func TestAnImportedKeyTakesItsLowestSourceFromItsBlock(t *testing.T) {
	t.Parallel()
	for name, hasHistory := range map[string]bool{"no history": false, "an old history": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 4, slots: 14}"}, func(n *virtual.Network) {
				n.RunTo(0.7)
				n.Pool.Node.Use(virtual.Edit("/finality_checkpoints", func(answer virtual.Object) {
					addTo(dataOf(answer)["current_justified"].(virtual.Object), "epoch", -500)
				}))
				secret := must(tbls.GenerateKey(rand.Reader))
				var history duty.Watermark
				if hasHistory {
					history = duty.Watermark{Source: n.Epoch() - 6, Target: n.Epoch() - 5}
				}
				n.Pool.Do(importWith(secret, history))

				shares := n.Operator(1).Shares()
				v := shares.Validators[secret.PublicKey()]
				unseen := v.Current().Doppelganger.Epoch - 1 // the last epoch in which the check cannot see a vote
				if low := shares.Describe(v, 0).LowWatermark; low.Source < unseen-1 {
					n.T.Errorf("the former client may vote in epoch %d, and the low watermark is %+v", unseen, low)
				}
			})
		})
	}
}
