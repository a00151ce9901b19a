package coordinator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/settings"
)

func TestARevocationOfAllFailsIfALaterKeyIsLeft(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		key := w.delegate(delegation(1, 1))
		all, named := w.signOffline(errorOf(w.pool.Revoke(ctx, nil))), w.signOffline(errorOf(w.pool.Revoke(ctx, []manifest.Key{key})))
		w.loseHotKey()
		w.refused("STILL HAS ITS DELEGATION", w.pool.Apply(ctx, all))
		w.ok(w.pool.Apply(ctx, named))
	})
}

func TestApplyDealsOnlyItsOwnMoves(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx, made := w.Context(), w.create(four, four)
		w.sendGuardianAway()
		var file *mandatefile.File
		for _, c := range made {
			file = w.signOffline(errorOf(w.pool.Move(ctx, []tbls.PublicKey{c.PublicKey}, []id{1, 2, 3, 5})))
			w.ok(w.pool.Apply(ctx, file))
		}
		w.equal("done", w.done(w.pool.ResumeOrdered(ctx, file.Mandates...)).Done, 1)
		w.equal("the other's members", w.pool.State().Validator(made[0].ValidatorID).Members(), four)
	})
}

func TestADraftedTopUpIsNewOnce(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		w.onChain[c.PublicKey] = beacon.ValidatorState{Status: "active_ongoing", Credentials: c.Credentials}
		w.sendGuardianAway()
		file := w.signOffline(lastError(w.pool.TopUp(w.Context(), nil, deposit.GweiPerEther)))
		for _, repeated := range []bool{false, true} {
			signed, outcome, err := w.pool.ApplyTopUps(w.Context(), file)
			w.equal("deposits, and repeated", []any{len(signed), w.done(outcome, err).Repeated}, []any{1, repeated})
		}
	})
}

func TestAnEarlierReleasesDraftOfATopUpIsNewOnce(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		w.onChain[c.PublicKey] = beacon.ValidatorState{Status: "active_ongoing", Credentials: c.Credentials}
		w.sendGuardianAway()
		file := w.signOffline(lastError(w.pool.TopUp(w.Context(), nil, deposit.GweiPerEther)))
		file.WholeTopUp = false
		for _, repeated := range []bool{false, true} {
			signed, outcome, err := w.pool.ApplyTopUps(w.Context(), file)
			w.equal("deposits", len(signed), 1)
			w.equal("repeated", w.done(outcome, err).Repeated, repeated)
		}
	})
}

func TestSettingsCanBeBroughtForward(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		soon := w.epoch() + 20
		for i, from := range []duty.Epoch{soon + 1000, soon, soon} {
			rows := must(w.pool.Settings(w.Context()))
			settings.Since(rows, w.pool.State(), from)
			changes := must(settings.Compare(strings.NewReader(fmt.Sprintf("pubkey,graffiti\n%v,new\n", c.PublicKey)), rows)).Changes
			w.equal("changes", len(changes), []int{1, 1, 0}[i])
			must(w.pool.ApplySettings(w.Context(), changes, coordinator.SettingsEpochs{Policies: from}))
		}
		w.equal("graffiti", w.pool.State().PolicyAt(c.ValidatorID, soon).Graffiti, "new")
	})
}

func TestABarAdoptsNoDelegatedKeysOrder(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		thief := w.stealFolder(w.delegate(delegation(20, 0)))
		w.ok(thief.ReadLog(ctx))
		w.ok(thief.Plan([][]id{four}, planner.ValidatorOptions{}))
		must(w.planBatch("a", 1, four...))
		w.cutAt("open", nil, func() {
			_, _ = thief.Create(ctx)
			_ = lastError(w.pool.CreateBatch(ctx, "a"))
			_ = lastError(w.pool.CreateOnce(ctx, coordinator.Request{Name: "job", Count: 3}))
		})
		w.reopen()
		w.ok(w.pool.Bar(ctx, []id{4}))
		w.sendGuardianAway()
		w.createOnce("job", 3)
		w.createBatch("a", 1)
		w.equal("made beside our own", w.done(w.pool.Create(ctx)).Done, 0)
		w.equal("deposits", len(w.deposits("pool")), 4)
	})
}

// The draft lacks the first validator, whose top-up the log allows from an earlier time.
func TestApplyWritesNoPartOfATopUp(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx, made := w.Context(), w.create(four, four)
		for _, c := range made {
			w.onChain[c.PublicKey] = beacon.ValidatorState{Status: "active_ongoing", Credentials: c.Credentials}
		}
		w.ok(lastError(w.pool.TopUp(ctx, []tbls.PublicKey{made[0].PublicKey}, deposit.GweiPerEther)))
		w.reopen(folder.TopUpsDir)
		w.sendGuardianAway()
		w.ok(lastError(w.pool.ApplyTopUps(ctx, w.signOffline(lastError(w.pool.TopUp(ctx, nil, deposit.GweiPerEther))))))
		signed, outcome, err := w.pool.TopUp(ctx, nil, deposit.GweiPerEther)
		w.done(outcome, err)
		w.equal("deposits", len(signed), 2)
	})
}
