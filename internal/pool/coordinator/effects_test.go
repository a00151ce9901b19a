package coordinator_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/settings"
)

// nextGuardian makes the key "next", and orders it as the guardian.
func (w *world) nextGuardian() manifest.Guardian {
	next := w.initPool("other", "next", four).Guardian
	w.ok(w.pool.SetGuardian(w.Context(), next))
	return next
}

func TestADraftedCancellationThatComesTooLateFails(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.AddWithdrawalAddress(ctx, duty.Address{8}))
		time.Sleep(poolDelay / 2)
		w.ok(w.pool.AddWithdrawalAddress(ctx, duty.Address{9}))
		w.sendGuardianAway()
		both := w.signOffline(errorOf(w.pool.Cancel(ctx, nil)))
		time.Sleep(w.pool.Waiting()[0].Left + slotLength)
		w.ok(w.pool.ReadAndConfirm(ctx))
		records := w.laneLength()
		for range 2 {
			w.refused("CAME TOO LATE", w.pool.Apply(ctx, both))
			w.equal("waiting mandates and records", []int{len(w.pool.Waiting()), w.laneLength()}, []int{0, records + 1})
		}
	})
}

func TestADraftedVouchNeedsNoFinality(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.sendGuardianAway()
		w.ledger.StallFinality(true)
		ctx, cancel := context.WithTimeout(w.Context(), 5*epochLength)
		defer cancel()
		w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.pool.Vouch(ctx)))))
		w.equal("vouched", w.pool.State().Vouched, firstEpoch)
	})
}

func TestAWrongSignerSpoilsNoNotice(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.initPool("other", "stranger", four)
		w.sendGuardianAway()
		key, unsigned := w.pool.ReplaceHotKey(w.Context(), vault.Light)
		file := w.signOffline(unsigned, "guardian", "stranger")
		released := *file
		released.Notices = file.Notices[:1] // v0.3.0 keeps only the last signer's seal
		w.refused("no guardian key has sealed", w.pool.Apply(w.Context(), &released))
		w.ok(w.pool.Apply(w.Context(), file))
		w.equal("hot key and records", []any{w.pool.State().HotKey.Key, w.laneLength()}, []any{key, 1})
	})
}

func TestAnExitTakesBothGuardiansUntilTheNewOneIsFinal(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.nextGuardian()
		time.Sleep(poolDelay)
		w.ledger.StallFinality(true)
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _ = w.pool.ReadAndConfirm(ctx) })
		w.pass(1)
		w.refused("not final yet", lastError(w.pool.SignExits(w.Context(), nil)))
		w.sendGuardianAway()
		w.ok(w.pool.UnlockGuardian(w.path("next"), password))
		unsigned := lastError(w.pool.SignExits(w.Context(), nil))
		w.refused("not final yet", unsigned)
		w.refused("not final yet", lastError(w.pool.SignMandatedExits(w.Context(), nil, w.signOffline(unsigned, "next").Mandates)))
		w.ok(w.pool.UnlockGuardian(w.path("guardian"), password))
		w.allCanExit(1)
	})
}

func TestOnlyItsOwnKeysOrCommandConfirmAGuardian(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.AddWithdrawalAddress(ctx, duty.Address{9}))
		next := w.nextGuardian()
		time.Sleep(poolDelay)
		records := w.laneLength()

		reader := w.openWith(w.copyFolder("reader", folder.KeyFile), folder.Access{Password: password, Cost: vault.Light, Reader: true})
		w.ok(reader.ReadAndConfirm(ctx))
		w.ok(w.pool.ReadOperators(ctx, []string{"mistyped"}))
		w.signOffline(w.openOffline(w.copyFolder("offline", folder.KeyFile)).Bar(ctx, []id{4}))
		w.equal("records after a listing, a slip and a draft", w.laneLength(), records)

		w.ok(w.pool.Bar(ctx, []id{4}))
		w.equal("waiting and confirmed", []int{len(w.pool.Waiting()), len(w.pool.Confirmed())}, []int{1, 1})
		w.sendGuardianAway()
		w.ok(w.pool.UnlockGuardian(w.path("next"), password))
		w.ok(w.pool.LiftBar(ctx, []id{4}))
		w.equal("guardian", w.pool.FinalState().Guardian, next)
	})
}

func TestAChangeOfTheRuleKeepsARivals(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx, rule := w.Context(), mandate.AutoReplacePolicy{Spares: []id{5, 6}, After: time.Hour, Pause: time.Hour}
		w.ok(w.pool.SetRule(ctx, rule))
		rival := w.open(w.copyFolder("rival", folder.KeyFile))
		rule.Spares = []id{5}
		w.at("sending", 1, func() { w.ok(rival.SetRule(ctx, rule)) })
		w.ok(w.pool.ChangeRule(ctx, func(present *mandate.AutoReplacePolicy) (mandate.AutoReplacePolicy, error) {
			changed := *present
			changed.Pause = 2 * time.Hour
			return changed, nil
		}))
		w.equal("spares and pause", []any{w.pool.State().Rule.Spares, w.pool.State().Rule.Pause}, []any{[]id{5}, 2 * time.Hour})
	})
}

func TestRefusedSettingsChangeNoCustomer(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		file := fmt.Sprintf("pubkey,customer,graffiti\n%v,globex,globex\n", w.create(four)[0].PublicKey)
		sale := must(settings.Compare(strings.NewReader(file), must(w.pool.Settings(w.Context())))).Changes
		w.refused("comes too late", errorOf(w.pool.ApplySettings(w.Context(), sale, coordinator.SettingsEpochs{Policies: w.epoch() + 1})))
		w.equal("customers", w.customersIn(w.pool), []string{""})
		must(w.pool.ApplySettings(w.Context(), sale, coordinator.SettingsEpochs{}))
		w.equal("customers", w.customersIn(w.pool), []string{"globex"})
	})
}

func TestADiscardKeepsThePlanUntilItsDraftIsApplied(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.sendGuardianAway()
		w.ok(w.pool.Apply(w.Context(), w.signOffline(errorOf(w.pool.Refresh(w.Context(), nil)))))
		w.plan(four, four)
		file := w.signOffline(errorOf(w.pool.Discard(w.Context())))
		w.equal("planned after the draft", w.status().Planned, 2)
		w.ok(w.pool.Apply(w.Context(), file))
		w.equal("planned at the end", w.status().Planned, 0)
	})
}

func TestApplyExchangesNoMember(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		offline := w.openOffline(w.copyFolder("offline", folder.KeyFile))
		w.ok(w.pool.Apply(w.Context(), w.signOffline(errorOf(offline.Move(w.Context(), nil, []id{1, 2, 3, 5})))))
		w.nodes[5].kill()
		records := w.laneLength()
		outcome := must(w.pool.ResumeOrdered(w.Context()))
		w.equal("done, blamed and records", []any{outcome.Done, blamed(outcome), w.laneLength()}, []any{0, []id{5}, records})
	})
}

func TestAStolenKeysExitsStayListed(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := w.create(four)[0].PublicKey
		var delegated []manifest.Key
		for range 2 {
			delegated = append(delegated, w.delegate(delegation(0, 1)))
			w.allCanExit(1)
			w.reopen()
			must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		}
		for _, by := range delegated {
			created, exited, err := w.pool.WorkOf(by)
			w.ok(err)
			w.equal("created and exited", []any{len(created), exited}, []any{0, []tbls.PublicKey{key}})
		}
	})
}
