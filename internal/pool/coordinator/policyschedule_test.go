package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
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
