package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func TestAnEarlierReleasesRevocationMaySpareALaterKey(t *testing.T) {
	known.Bug(t, "W1427", "pool revoke --all")
	inWorld(t, 4, func(w *world) {
		first := must(w.open(w.copyFolder("other", folder.KeyFile)).Delegate(w.Context(), delegation(9, 0)))
		w.delegate(delegation(9, 0))
		w.sendGuardianAway()
		file := w.signOffline(errorOf(w.pool.Revoke(w.Context(), []manifest.Key{first})))
		file.RevokesSome = false
		w.ok(w.pool.Apply(w.Context(), file))
		w.equal("delegations", len(w.pool.Delegations()), 1)
	})
}

func TestAnEarlierReleasesDraftOfAUsualTopUpIsNew(t *testing.T) {
	known.Bug(t, "W1642", "the draft's file is written and new")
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
		signed, outcome, err := w.pool.ApplyTopUps(w.Context(), file)
		w.ok(err)
		w.equal("the draft's file is written and new", len(signed) == 1 && !outcome.Repeated, true)
	})
}
