package coordinator_test

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func TestAnEarlierReleasesRevocationFailsIfALaterKeyIsLeft(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		first := must(w.open(w.copyFolder("other", folder.KeyFile)).Delegate(w.Context(), delegation(9, 0)))
		later := w.delegate(delegation(9, 0))
		w.sendGuardianAway()
		file := w.signOffline(errorOf(w.pool.Revoke(w.Context(), []manifest.Key{first})))
		file.RevokesSome = false
		w.refused("STILL HAS ITS DELEGATION", w.pool.Apply(w.Context(), file))
		w.equal("delegations", len(w.pool.Delegations()), 1)
		w.equal("keys that are left", w.pool.KeysStillDelegated(), []manifest.Key{later})
	})
}

func TestAnEarlierReleasesDraftOfAUsualTopUpIsDraftedAgainAndNew(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		var keys []tbls.PublicKey
		for _, c := range w.create(four, four) {
			w.onChain[c.PublicKey] = beacon.ValidatorState{Status: "active_ongoing", Credentials: c.Credentials}
			keys = append(keys, c.PublicKey)
		}
		w.ok(lastError(w.pool.TopUp(w.Context(), keys[:1], deposit.GweiPerEther)))
		w.sendGuardianAway()
		file := w.signOffline(lastError(w.pool.TopUp(w.Context(), keys[1:], deposit.GweiPerEther)))
		file.WholeTopUp = false
		records := w.pool.State().Records
		w.refused("draft it again", lastError(w.pool.ApplyTopUps(w.Context(), file)))
		w.equal("records", w.pool.State().Records, records)
		file = w.signOffline(lastError(w.pool.TopUp(w.Context(), keys[1:], deposit.GweiPerEther)))
		signed, outcome, err := w.pool.ApplyTopUps(w.Context(), file)
		w.ok(err)
		w.equal("the draft's file is written and new", len(signed) == 1 && !outcome.Repeated, true)
	})
}

func TestADraftOfPartOfATopUpCallsNoDepositNewTwice(t *testing.T) {
	for name, isOld := range map[string]bool{"that an earlier release has applied": true, "by this release": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				var keys []tbls.PublicKey
				for _, c := range w.create(four, four) {
					w.onChain[c.PublicKey] = beacon.ValidatorState{Status: "active_ongoing", Credentials: c.Credentials}
					keys = append(keys, c.PublicKey)
				}
				w.ok(lastError(w.pool.TopUp(w.Context(), keys[:1], deposit.GweiPerEther)))
				w.ok(os.RemoveAll(w.pool.Folder().Path(folder.TopUpsDir)))
				w.sendGuardianAway()
				file := w.signOffline(lastError(w.pool.TopUp(w.Context(), keys, deposit.GweiPerEther)))
				if isOld {
					file.PartOfTopUp = false
					w.ok(w.pool.Apply(w.Context(), file))
				}
				signed, _, err := w.pool.ApplyTopUps(w.Context(), file)
				w.equal("deposits", []any{len(signed), err}, []any{0, nil})
				signed, outcome, err := w.pool.TopUp(w.Context(), keys, deposit.GweiPerEther)
				w.equal("all, and repeated", []any{len(signed), w.done(outcome, err).Repeated}, []any{len(keys), true})
			})
		})
	}
}
