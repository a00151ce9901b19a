package coordinator_test

import (
	"context"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Somebody without a key copies a true series, and puts it back once its schedule has been called off.
func TestASeriesThatIsPutBackBringsNoCalledOffPolicyBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		right, wrong := w.pool.Definition().Policy.FeeRecipient, duty.Address{6}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = wrong }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.reopen(w.store())
		folder, copied := w.path("pool", "unfinished-policy"), w.path("copied")
		w.ok(os.CopyFS(copied, os.DirFS(folder)))

		must(w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.FeeRecipient = right }))
		if w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != right {
			w.Fatal("the schedule is still there")
		}
		w.ok(os.CopyFS(folder, os.DirFS(copied)))
		_, err := w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.GasLimit = 20_000_000 })
		if w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != right {
			w.Errorf("after a change of the gas limit (%v), the fees will go to the recipient that was called off", err)
		}
	})
}

// A folder that does not know what is owed drafts a policy, which is applied in the folder that does.
func TestApplyingAPolicyForgetsNoOwedScheduleSilently(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.reopen(w.store())
		drafted := poollog.PoolPolicy{From: 50, Policy: w.pool.State().PolicyAt(manifest.Digest{}, 50)}
		drafted.Policy.GasLimit = 20_000_000
		err := w.pool.Apply(w.Context(), w.bothKeys().mandates(poollog.Order{Policy: &drafted}))
		owed, _, unread := w.pool.OwedPolicies()
		w.ok(unread)
		if err == nil && len(owed) == 0 && w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != scheduled {
			w.Error("the scheduled fee recipient is forgotten, with no error")
		}
	})
}

// The draft from another folder is a series too, and is cut short as well.
func TestASecondUnfinishedSeriesHidesNothingThatTheFirstOwes(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = duty.Address{3} }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.reopen(w.store())
		first := poollog.PoolPolicy{From: 50, Policy: w.pool.State().PolicyAt(manifest.Digest{}, 50)}
		second := poollog.PoolPolicy{From: 60, Policy: first.Policy}
		second.Policy.GasLimit = 20_000_000
		ctx, interrupt := context.WithCancel(w.Context())
		defer interrupt()
		w.pool.Progress = func(step string, done, _ int) {
			if step == "appending the mandates" && done == 1 {
				interrupt()
			}
		}
		drafts := must(poollog.Draft(w.pool.State(), poollog.Order{Policy: &first}, poollog.Order{Policy: &second}))
		poollog.SignAll(drafts, w.bothKeys().guardians...)
		w.refused("canceled", w.pool.Apply(ctx, drafts))
		w.reopen(w.store())
		_, err := w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.Graffiti = "third" })
		w.refused("due in epoch 100000,", err)
		w.refused("due in epoch 60,", err)
	})
}

func TestAChangeOfPolicyThatIsCutShortTwiceLosesNoSchedule(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		for range 2 {
			w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
			w.reopen(w.store())
		}
		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
		if got := w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient; got != scheduled {
			w.Errorf("the fees will go to %v", got)
		}
	})
}
