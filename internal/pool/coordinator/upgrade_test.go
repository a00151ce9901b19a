package coordinator_test

import (
	"testing"
	"time"
)

// The delay lasts for days, in which an operator of v0.3.1 can be admitted, or come back from an old image.
func TestNoCommandRaisesTheLogBesideAnOperatorThatCouldNotReadOn(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.ok(w.pool.Upgrade(w.Context()))
		w.greetAsV031(4)
		time.Sleep(poolDelay)
		w.done(w.pool.Refresh(w.Context(), nil))
		w.done(w.pool.Resume(w.Context()))
		w.equal("the version", w.pool.State().Version, uint32(1))
		w.refused("op4 run an earlier release", w.pool.Unread().Unconfirmed)

		w.greetAsV031()
		w.done(w.pool.Resume(w.Context()))
		w.equal("the version once all have upgraded", w.pool.State().Version, uint32(2))
	})
}

// `pool upgrade` ends with the advice to run `pool resume` after the delay.
func TestAnyCommandThatRaisesTheLogShutsOldReadersOut(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.Upgrade(w.Context()))
		time.Sleep(poolDelay)
		w.done(w.pool.Resume(w.Context()))
		w.equal("members may seal", w.pool.State().HasShutOutOldReaders(), true)

		records := w.laneLength()
		w.done(w.pool.Resume(w.Context()))
		w.ok(w.pool.Upgrade(w.Context()))
		w.equal("records", w.laneLength(), records)
	})
}
