package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func TestANewOperatorWaitsForTheDelay(t *testing.T) {
	shape{operators: 4, strangers: 1}.run(t, func(w *world) {
		w.create(four)
		for range 2 {
			w.ok(w.pool.Add(w.Context(), w.nodes[5].record))
		}
		w.equal("waiting and records", []int{len(w.status().Log.Waiting), w.laneLength()}, []int{1, 3})
		w.refused("still waits", errorOf(w.pool.Operator("op5")))
		time.Sleep(poolDelay)
		w.done(w.pool.Replace(w.Context(), 4)) // which confirms the admission, and deals only once that is final
		w.equal("holders", w.holders(w.certificates()[0]), []id{1, 2, 3, 5})
	})
}

func TestAShortDelayIsWaitedOut(t *testing.T) {
	shape{operators: 4, strangers: 1}.run(t, func(w *world) {
		w.ok(w.pool.SetDelay(w.Context(), 30*time.Second))
		w.equal("the delay", w.pool.State().Delay, poolDelay)
		time.Sleep(poolDelay)
		w.ok(w.pool.Add(w.Context(), w.nodes[5].record))
		w.equal("admitted for good", w.pool.FinalState().Admitted(5), true)
	})
}

func TestCancelTakesNoHotKey(t *testing.T) {
	shape{operators: 4, strangers: 1}.run(t, func(w *world) {
		w.ok(w.pool.Add(w.Context(), w.nodes[5].record))
		bare := w.open(w.copyFolder("bare"))
		w.refused("no mandate", errorOf(bare.Cancel(w.Context(), []string{"abc"})))
		w.equal("cancelled", len(must(bare.Cancel(w.Context(), nil))), 1)
		time.Sleep(poolDelay)
		w.done(w.pool.Resume(w.Context()))
		w.equal("admitted", w.pool.State().Admitted(5), false)
	})
}

func TestACancellationThatComesTooLateFails(t *testing.T) {
	shape{operators: 4, strangers: 1}.run(t, func(w *world) {
		w.ok(w.pool.Add(w.Context(), w.nodes[5].record))
		thief := w.openOffline(w.copyFolder("thief", folder.KeyFile))
		time.Sleep(poolDelay)
		w.at("sending", 1, func() { w.ok(thief.ReadAndConfirm(w.Context())) })
		w.refused("CAME TOO LATE", errorOf(w.pool.Cancel(w.Context(), nil)))
	})
}

func TestAnOfflineGuardianReplacesAHotKeyThatIsLost(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		thief := w.pool
		w.pool = w.openOffline(w.copyFolder("new"))
		first := w.signOffline(errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light)))
		w.signOffline(errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light))) // a later draft must not lose the first's key
		for range 2 {
			w.ok(w.pool.Apply(w.Context(), first))
		}
		w.ok(w.pool.CheckHotKey())
		w.equal("records", w.laneLength(), 3)
		w.equal("deposits that it writes unasked", w.done(w.pool.ResumeOrdered(w.Context())).Recovered, []string(nil))
		w.equal("signing", w.status().Validators[0].Signing, 4)
		w.refused(coordinator.ErrNotHot.Error(), errorOf(thief.Refresh(w.Context(), nil)))
	})
}

func TestThePayerAndTheNotesOutlastTheHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		before, _, _ := w.pool.Payer(w.Context())
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.reopen(folder.DepositsDir)
		after, _, _ := w.pool.Payer(w.Context())
		w.equal("the payer and the needs", []any{after, w.status().Validators[0].Needs}, []any{before, ""})
		w.allCanExit(1)
	})
}

func TestAnOfflineGuardianSignsAMove(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		offline := w.openOffline(w.copyFolder("offline", folder.KeyFile))
		stale := w.signOffline(errorOf(offline.Replace(w.Context(), 4)))
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.refused(poolstate.ErrStale.Error(), offline.Apply(w.Context(), stale))

		file := w.signOffline(errorOf(offline.Replace(w.Context(), 4)))
		w.equal("the members that the file proves", mandatefile.MembersBefore(must(file.StateBefore()), file.Mandates[1].Reshare[0]), four)
		for _, want := range []int{1, 0} {
			w.ok(offline.Apply(w.Context(), file))
			w.equal("done", w.done(offline.ResumeOrdered(w.Context())).Done, want)
		}
		w.equal("members", w.status().Validators[0].Members, []id{1, 2, 3, 5})
	})
}

func TestAPolicyKeepsWhatIsScheduled(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		must(w.pool.SetPolicy(w.Context(), 100, func(p *manifest.Policy) { p.FeeRecipient = duty.Address{9} }))
		setGraffiti := func(ctx context.Context) (duty.Epoch, error) {
			return w.pool.SetPolicy(ctx, 0, func(p *manifest.Policy) { p.Graffiti = "new" })
		}
		// Only the first of the change's two mandates is sent, and it ends the schedule.
		w.killedAt("sending", 2, func(ctx context.Context) { _, _ = setGraffiti(ctx) })
		w.pass(1)
		first := must(setGraffiti(w.Context()))
		state := w.pool.FinalState()
		w.equal("now", state.PolicyAt(manifest.Digest{}, first), manifest.Policy{FeeRecipient: duty.Address{2}, Graffiti: "new"})
		w.equal("later", state.PolicyAt(manifest.Digest{}, 100), manifest.Policy{FeeRecipient: duty.Address{9}, Graffiti: "new"})
	})
}

func TestAValidatorsPolicyKeepsWhatIsNotNamed(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		validatorID := w.create(four)[0].ValidatorID
		must(w.pool.ChangeOwnPolicy(w.Context(), nil, 0, func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{9} }))
		first := must(w.pool.ChangeOwnPolicy(w.Context(), nil, 0, func(own *manifest.OwnPolicy) { own.Graffiti = "own" }))
		w.equal("the policy", w.pool.FinalState().PolicyAt(validatorID, first), manifest.Policy{FeeRecipient: duty.Address{9}, Graffiti: "own"})
	})
}

func TestAVouchNeedsNoFinality(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.StallFinality(true)
		w.equal("the epoch", []duty.Epoch{must(w.pool.Vouch(w.Context())), w.pool.State().Vouched}, []duty.Epoch{firstEpoch, firstEpoch})
	})
}

func TestTopUp(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		_, _, err := w.pool.TopUp(w.Context(), nil, 8*deposit.GweiPerEther)
		w.refused("does not know it yet", err)
		w.onChain[c.PublicKey] = beacon.ValidatorState{Status: "active_ongoing", Credentials: c.Credentials}
		var paths []string
		for _, repeated := range []bool{false, true} {
			signed, o, err := w.pool.TopUp(w.Context(), nil, 8*deposit.GweiPerEther)
			w.equal("repeated", w.done(o, err).Repeated, repeated)
			w.ok(signed[0].Verify())
			paths = append(paths, o.Deposits)
		}
		w.equal("the second file and the records", []any{paths[1], w.laneLength()}, []any{paths[0], 3})
	})
}

func TestFreeTakesTheMembersWordToo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := w.create(four, four)[0].PublicKey
		w.paidOut = []tbls.PublicKey{key}
		w.equal("by our node alone", must(w.pool.Free(w.Context(), nil)), coordinator.Freeing{Unconfirmed: 1, Staying: 1})
		for _, n := range w.nodes {
			n.change(func(c *sharedb.Contents) { c.NoteWithdrawals(map[tbls.PublicKey]bool{key: true}) })
		}
		w.equal("by theirs too", must(w.pool.Free(w.Context(), nil)), coordinator.Freeing{Freed: w.paidOut, Staying: 1})
		w.equal("published and departed", []int{len(w.certificates()), len(w.status().Departed)}, []int{1, 1})
	})
}
