package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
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

func TestACancellationDoesNotRestOnAnEarlierOneThatAReorgDrops(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.SetDelay(w.Context(), 2*time.Hour))
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), duty.Address{3}))
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), duty.Address{4}))
		first := w.pool.Waiting()[0].ID
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Cancel(ctx, []string{first}) })
		w.at("waiting for finality", 1, func() { w.ledger.Reorg(100, true) })
		if _, err := w.pool.Cancel(w.Context(), nil); err == nil && len(w.pool.Waiting()) > 0 {
			w.Error("it succeeds while a mandate waits")
		}
		must(w.pool.Cancel(w.Context(), nil))
		w.equal("waiting", len(w.pool.FinalState().Waiting), 0)
	})
}

func TestARepeatDoesNotRestOnAMandateThatAReorgDropsDuringItsDelay(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		address := duty.Address{3}
		w.ok(w.pool.SetDelay(w.Context(), 50*time.Second))
		time.Sleep(poolDelay)
		w.ok(w.pool.ReadAndConfirm(w.Context()))
		w.killedAt("waiting for the pool's delay", 1, func(ctx context.Context) { _ = w.pool.AddWithdrawalAddress(ctx, address) })
		w.at("waiting for the pool's delay", 1, func() { w.ledger.Reorg(100, true) })
		if err := w.pool.AddWithdrawalAddress(w.Context(), address); err == nil && !slices.Contains(w.pool.State().WithdrawalAddresses(), address) {
			w.Error("it succeeds with nothing in the log")
		}
	})
}
