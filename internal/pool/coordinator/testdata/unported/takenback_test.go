package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The folder has lost all that it knew of the key, so only the members can tell that it signs.
func TestAFundedKeyThatWasGivenUpIsShownAndMoved(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.create(four)[0]
		w.ok(w.bothKeys().order(poollog.Order{GiveUp: []manifest.Digest{c.Ticket}}))
		w.restoreFolder(nil)
		if shown := w.status().Validators; len(shown) != 1 || shown[0].Needs != coordinator.NeedsTakingBack {
			w.Fatalf("the status shows %+v", shown)
		}
		if count := must(w.pool.Discard(w.Context())); count > 0 {
			w.Error("it is given up again")
		}
		w.done(w.pool.Create(w.Context()))

		_, _ = w.pool.Replace(w.Context(), 4, 5)
		if v := w.pool.State().Validators[c.Ticket]; v.GivenUp || w.pool.Validators()[0].Members.Has(4) {
			w.Error("the retired operator keeps its seat")
		}
		w.allCanExit(1)
	})
}

func TestAGivenUpKeyWithARetiredMemberHoldsUpNoOtherKey(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		c := w.create(four, []id{5, 6, 7, 8})[0]
		w.ok(w.pool.SetWitnesses(w.Context(), []id{5, 6, 7, 8}))
		thief := w.bothKeys()
		w.ok(thief.order(poollog.Order{GiveUp: []manifest.Digest{c.Ticket}}))
		w.ok(thief.order(poollog.Order{Retire: []id{4}}))
		outcome := w.refresh()
		w.fails("op4 has been retired since", outcome)
		if outcome.Done != 1 {
			w.Errorf("%d validators are refreshed", outcome.Done)
		}
		w.allCanExit(2)
	})
}

func TestAStaleDraftOfDiscardIsRefused(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		discard := w.bothKeys().mandates(poollog.Order{GiveUp: []manifest.Digest{c.Ticket}})
		w.refused("is not given up", w.pool.Apply(w.Context(), discard))
	})
}
