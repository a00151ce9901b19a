package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The guardian once signed a policy, which lost its turn and can never enter the log. Somebody who can write the folder
// puts it behind the policy in force, as if it were the rest of an unfinished change.
func TestAPlantedSeriesBringsNoAbandonedPolicyBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		policy := func(from duty.Epoch, to duty.Address) poollog.Order {
			p := poollog.PoolPolicy{From: from, Policy: w.pool.Definition().Policy}
			p.Policy.FeeRecipient = to
			return poollog.Order{Policy: &p}
		}
		wrong, right := duty.Address{6}, duty.Address{7}
		abandoned := w.bothKeys().mandates(policy(60, wrong))
		inForce := w.bothKeys().mandates(policy(50, right))
		w.ok(w.pool.Apply(w.Context(), inForce))
		planted := poollog.MandateFile{Mandates: append(inForce, abandoned...)}
		w.ok(manifest.Save(w.path("pool", "unfinished-policy", "0.json"), planted))

		_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
		if got := w.pool.State().PolicyAt(manifest.Digest{}, 100).FeeRecipient; got != right {
			w.Errorf("after a change of the graffiti (%v), the fees will go to %v", err, got)
		}
	})
}

// Any mandate that is drafted after a policy names it, so the two follow each other without being a series.
func TestAPlantedDraftThatFollowsThePolicyInForceIsNotBroughtBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		policy := func(from duty.Epoch, to duty.Address) poollog.Order {
			p := poollog.PoolPolicy{From: from, Policy: w.pool.Definition().Policy}
			p.Policy.FeeRecipient = to
			return poollog.Order{Policy: &p}
		}
		wrong, right := duty.Address{6}, duty.Address{7}
		inForce := w.bothKeys().mandates(policy(50, right))
		w.ok(w.pool.Apply(w.Context(), inForce))
		abandoned := w.bothKeys().mandates(policy(60, wrong))
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.create(four)
		t.Logf("apply of the abandoned: %v", w.pool.Apply(w.Context(), abandoned))
		planted := poollog.MandateFile{Mandates: append(inForce, abandoned...)}
		w.ok(manifest.Save(w.path("pool", "unfinished-policy", "0.json"), planted))
		_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
		if got := w.pool.State().PolicyAt(manifest.Digest{}, 100).FeeRecipient; got != right {
			w.Errorf("after a change of the graffiti (%v), the fees will go to %v", err, got)
		}
	})
}
