package coordinator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestAGuardianOfTwoOfThreeStaysOffline(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		guardian := manifest.Guardian{Threshold: 2}
		for _, file := range []string{"a", "b", "c"} {
			guardian.Keys = append(guardian.Keys,
				must(folder.MakeGuardianKey(w.path(file), password, vault.Light)))
		}
		for range 2 {
			w.ok(w.pool.SetGuardian(ctx, guardian))
		}
		if waiting := w.status().Log.Waiting; len(waiting) != 1 || waiting[0].Left < poolDelay-4*epochLength {
			w.Fatalf("these wait: %+v", waiting)
		}
		time.Sleep(poolDelay)
		w.done(w.pool.Resume(ctx))
		w.plan(four)
		w.refused("has been replaced", errorOf(w.pool.Create(ctx)))
		w.reopenOffline()

		mandates := w.signOffline(errorOf(w.pool.Create(ctx)), "a", "a")
		w.refused("1 of the 2 signatures", w.pool.Apply(ctx, mandates))
		w.ok(mandates.Sign(must(folder.LoadGuardianKey(w.path("c"), password))))
		for range 2 {
			w.ok(w.pool.Apply(ctx, mandates))
			w.done(w.pool.Resume(ctx))
		}
		if len(w.deposits("pool")) != 1 {
			w.Fatalf("%d deposits", len(w.deposits("pool")))
		}

		stale := w.signOffline(errorOf(w.pool.Refresh(ctx, nil)), "a", "b")
		w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.pool.Replace(ctx, 4)), "b", "c")))
		w.refused("draft it again", w.pool.Apply(ctx, stale))
		w.done(w.pool.Resume(ctx))
		if got := w.signers(w.validators()[0]); !slices.Equal(got, []id{1, 2, 3, 5}) {
			w.Errorf("%v hold the key", got)
		}

		keys := wholeKeys(1)
		w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.pool.Import(ctx, keys, 4, 0, planner.ValidatorOptions{})), "a", "c")))
		w.done(w.pool.Import(ctx, keys, 4, 0, planner.ValidatorOptions{}))

		_, _, err := w.pool.SignExits(ctx, nil)
		exits, o, err := w.pool.SignMandatedExits(ctx, nil, w.signOffline(err, "a", "b").Mandates)
		if w.done(o, err); len(exits) != 2 {
			w.Errorf("%d exits", len(exits))
		}
	})
}

func TestAFolderWithOnlyTheDefinitionGetsANewHotKeyAndAllElse(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.create(four)
		w.nodes[4].kill() // it misses the new key
		w.ok(manifest.Save(w.path("new", folder.DefinitionFile), w.pool.Definition()))
		old := w.pool
		w.pool = w.openOffline("new")
		w.refused("pool hot-key", errorOf(w.pool.Refresh(ctx, nil)))
		notice := w.signOffline(errorOf(w.pool.ReplaceHotKey(ctx, vault.Light)))
		w.ok(w.pool.Close()) // days may pass
		w.pool = w.open("new")
		w.ok(w.pool.Apply(ctx, notice))
		w.nodes[4].start()
		w.done(w.pool.Replace(ctx, 1))
		w.allCanExit(1)

		w.refused("pool hot-key", errorOf(old.Refresh(ctx, nil)))
		if s := must(old.Summary(ctx)); s.Log.HasHotKey || s.Log.Height != w.pool.State().Records {
			w.Errorf("the old folder's status says %+v", s)
		}
	})
}

func TestALongerDelayHoldsAtOnceAndAShorterOneWaits(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.ok(w.pool.SetDelay(w.Context(), 0))
		for _, want := range []time.Duration{2 * poolDelay, 2 * poolDelay, 0} {
			w.done(w.pool.Resume(w.Context()))
			if got := w.pool.State().Delay; got != want {
				w.Errorf("the delay is %v, want %v", got, want)
			}
			time.Sleep(poolDelay)
		}
	})
}

func TestAPolicyIsOrderedOnceAndHoldsFromItsEpoch(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		made := w.create(four, four)
		change := func(policy *manifest.Policy) { policy.FeeRecipient = duty.Address{3} }
		w.refused("comes too late", errorOf(w.pool.SetPolicy(ctx, w.epoch()+poolstate.Lead-1, change)))
		from := must(w.pool.SetPolicy(ctx, 0, change))
		height := w.pool.State().Records
		if again := must(w.pool.SetPolicy(ctx, 0, change)); again != from || w.pool.State().Records != height {
			w.Errorf("the policy was ordered for epoch %d, and again for %d", from, again)
		}
		own := must(w.pool.ChangeOwnPolicy(ctx, []tbls.PublicKey{made[1].PublicKey}, 0,
			func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{4} }))
		w.pass(1)
		for _, n := range w.nodes {
			stored := n.stored()
			for _, want := range []struct {
				validator int
				epoch     duty.Epoch
				recipient byte
			}{{0, from - 1, 2}, {0, from, 3}, {0, own, 3}, {1, own - 1, 3}, {1, own, 4}} {
				v := stored.Describe(stored.Validators.Get(made[want.validator].PublicKey), 0)
				if got := v.PolicyAt(want.epoch).Policy.FeeRecipient; got != (duty.Address{want.recipient}) {
					w.Errorf("operator %d has %v for %+v", n.record.ID, got, want)
				}
			}
		}
	})
}

// A file of mandates passes through other hands, and only `pool sign` shows what it orders.
func TestApplySignsNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := w.create(four)[0].PublicKey
		policy := mandate.PoolPolicy{From: w.epoch() + 10, Policy: manifest.Policy{FeeRecipient: duty.Address{66}}}
		file := w.signed(mandate.Order{Policy: &policy})
		file.Mandates[0].Signatures = nil
		w.refused("0 of the 1 signatures", w.pool.Apply(w.Context(), file))

		_, _, err := w.openOffline(w.copyFolder("offline", folder.KeyFile)).SignExits(w.Context(), []tbls.PublicKey{key})
		draft, _ := errors.AsType[*coordinator.UnsignedError](err)
		_, _, err = w.pool.SignMandatedExits(w.Context(), nil, draft.File.Mandates)
		w.refused("0 of the 1 signatures", err)
	})
}

// A draft that was never signed leaves a next key in the folder, which a thief copies with the rest.
func TestANewHotKeyIsNotOneThatLayInTheStolenFolder(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.reopenOffline()
		stolen, err := w.pool.ReplaceHotKey(w.Context(), vault.Light)
		w.signOffline(err)
		w.reopen()
		if must(w.pool.ReplaceHotKey(w.Context(), vault.Light)) == stolen {
			w.Error("the guardian has named a key that the thief has")
		}
	})
}
