package coordinator_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The log once had a policy scheduled for the epoch of an abandoned draft, and the guardian has called it off.
func TestAPlantedDraftForAnEpochThatWasCalledOffIsNotBroughtBack(t *testing.T) {
	wrong, right := duty.Address{6}, duty.Address{7}
	for name, c := range map[string]struct{ scheduled, drafted duty.Address }{
		"its fee recipient": {wrong, wrong},
		"its gas limit":     {wrong, right},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				policy := func(from duty.Epoch, to duty.Address, gas uint64) []poollog.Mandate {
					p := poollog.PoolPolicy{From: from, Policy: w.pool.Definition().Policy}
					p.Policy.FeeRecipient, p.Policy.GasLimit = to, gas
					return w.bothKeys().mandates(poollog.Order{Policy: &p})
				}
				w.ok(w.pool.Apply(w.Context(), policy(60, c.scheduled, 30_000_000)))
				inForce := policy(50, right, 30_000_000)
				w.ok(w.pool.Apply(w.Context(), inForce))
				abandoned := policy(60, c.drafted, 20_000_000)
				w.create(four)
				if w.pool.Apply(w.Context(), abandoned) == nil {
					w.Fatal("the abandoned draft can still be applied")
				}
				planted := poollog.MandateFile{Mandates: append(inForce, abandoned...)}
				w.ok(manifest.Save(w.path("pool", "unfinished-policy", "0.json"), planted))
				_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
				if got := w.pool.State().PolicyAt(manifest.Digest{}, 100); got.FeeRecipient != right || got.GasLimit != 30_000_000 {
					w.Errorf("after a change of the graffiti (%v), the fees will go to %v, with the gas limit %d",
						err, got.FeeRecipient, got.GasLimit)
				}
			})
		})
	}
}

func TestAChangeOfPolicyThatIsCutShortTwiceLosesNoScheduleSilently(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		for range 2 {
			w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
			w.reopen(w.store())
			w.pass(1)
		}
		_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
		t.Log(err)
		if w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != scheduled {
			w.refused("due in epoch 100000", err)
		}
	})
}
