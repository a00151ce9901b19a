package coordinator_test

import (
	"context"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

func TestAChangeOfPolicyLeavesTheRestOnItsSchedule(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		present, scheduled := duty.Address{2}, duty.Address{3}
		payTo := func(from duty.Epoch, to duty.Address) duty.Epoch {
			return must(w.pool.SetPolicy(w.Context(), from, func(p *manifest.Policy) { p.FeeRecipient = to }))
		}
		expect := func(epoch duty.Epoch, to duty.Address) {
			w.Helper()
			if got := w.pool.State().PolicyAt(manifest.Digest{}, epoch); got.FeeRecipient != to || got.Graffiti != "new" {
				w.Errorf("in epoch %d the fees go to %v, with the graffiti %q", epoch, got.FeeRecipient, got.Graffiti)
			}
		}

		payTo(later, scheduled)
		soon := must(w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.Graffiti = "new" }))
		expect(soon, present)
		expect(later, scheduled)

		payTo(0, present) // this calls the scheduled change off
		expect(later, present)

		payTo(later, scheduled)
		expect(payTo(0, scheduled), scheduled)
		expect(soon+1, scheduled)
	})
}

// A change of the graffiti takes two mandates here. The first ends the scheduled policy, and the second brings it back.
func TestAChangeOfPolicyThatIsCutShortLosesNoSchedule(t *testing.T) {
	const later = 100_000
	scheduled := duty.Address{3}
	for name, c := range map[string]struct {
		between func(*world, context.CancelFunc)
		fails   string
	}{
		"another copy orders something else": {between: func(w *world, _ context.CancelFunc) {
			w.ok(w.bothKeys().order(poollog.Order{Vouch: &poollog.Vouch{Epoch: w.epoch()}}))
		}},
		"the command dies": {func(_ *world, interrupt context.CancelFunc) { interrupt() }, "canceled"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
				if err := w.changeGraffitiAround(c.between); c.fails == "" {
					w.ok(err)
				} else {
					w.refused(c.fails, err)
					w.reopen(w.store())
					must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
				}
				got := w.pool.State().PolicyAt(manifest.Digest{}, later)
				if got.FeeRecipient != scheduled || got.Graffiti != "new" {
					w.Errorf("the fees will go to %v, with the graffiti %q", got.FeeRecipient, got.Graffiti)
				}
			})
		})
	}
}

func TestAnOverduePolicyThatIsOwedComesBeforeALaterChange(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), w.epoch()+5, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.pass(6)
		must(w.pool.SetPolicy(w.Context(), 1000, func(p *manifest.Policy) { p.Graffiti = "later" }))
		for epoch, graffiti := range map[duty.Epoch]string{w.epoch() + 3: "new", 1000: "later"} {
			if got := w.pool.State().PolicyAt(manifest.Digest{}, epoch); got.FeeRecipient != scheduled || got.Graffiti != graffiti {
				w.Errorf("in epoch %d the fees go to %v, with the graffiti %q", epoch, got.FeeRecipient, got.Graffiti)
			}
		}
	})
}

func TestAChangeOfPolicyThatARivalsCutsShortSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		must(w.pool.SetPolicy(w.Context(), 100_000, func(p *manifest.Policy) { p.FeeRecipient = duty.Address{3} }))
		err := w.changeGraffitiAround(func(w *world, _ context.CancelFunc) {
			rivals := poollog.PoolPolicy{From: 50, Policy: w.pool.Definition().Policy}
			w.ok(w.bothKeys().order(poollog.Order{Policy: &rivals}))
		})
		w.refused("due in epoch 100000", err)
		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
	})
}

func newGraffiti(p *manifest.Policy) { p.Graffiti = "new" }

// changeGraffitiAround does something before the second mandate of a change.
func (w *world) changeGraffitiAround(between func(*world, context.CancelFunc)) error {
	ctx, interrupt := context.WithCancel(w.Context())
	defer interrupt()
	var once sync.Once
	w.pool.Progress = func(step string, done, _ int) {
		if step == "appending the mandates" && done == 1 {
			once.Do(func() { between(w, interrupt) })
		}
	}
	_, err := w.pool.SetPolicy(ctx, 0, newGraffiti)
	return err
}
