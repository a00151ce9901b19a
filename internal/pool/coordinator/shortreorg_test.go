package coordinator_test

import (
	"fmt"
	"testing"
	"time"
)

func TestAMoveOutlastsAReorgOfItsMandate(t *testing.T) {
	for _, step := range []string{"connecting", "proving"} {
		for _, drop := range []bool{false, true} {
			t.Run(fmt.Sprint(step, ", and the nodes forget it: ", drop), func(t *testing.T) {
				inWorld(t, 4, func(w *world) {
					w.create(four)
					w.at(step, 1, func() { w.ledger.Reorg(1, drop) })
					w.equal("done, and transactions", []any{w.done(w.pool.Refresh(w.Context(), nil)).Done, w.paid()}, []any{1, 4})
				})
			})
		}
	}
}

func TestAPolicyThatIsDraftedAgainAfterAReorgSucceeds(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.at("waiting for finality", 1, func() {
			w.ledger.Hold(true)
			w.ledger.Reorg(1, false)
			time.AfterFunc(3*epochLength, func() { w.ledger.Hold(false) })
		})
		w.ok(errorOf(w.pool.SetPolicy(w.Context(), 0, newGraffiti)))
		w.equal("records, and policies", []int{w.laneLength(), len(w.pool.FinalState().Policies)}, []int{2, 2})
	})
}
