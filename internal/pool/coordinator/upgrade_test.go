package coordinator_test

import (
	"strings"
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

func TestNoOperatorOfAnEarlierReleaseIsAdmittedToAnUpgradedLog(t *testing.T) {
	shape{operators: 4, strangers: 2}.run(t, func(w *world) {
		w.ok(w.pool.Upgrade(w.Context()))
		time.Sleep(poolDelay)
		w.done(w.pool.Resume(w.Context()))
		records := w.laneLength()
		w.greetAsV031(5)
		w.refused("op5 runs an earlier release", w.pool.Add(w.Context(), w.records(5, 6)...))
		w.greetAsV031()
		w.nodes[6].kill()
		w.refused("op6 has a record from an earlier release, and does not answer", w.pool.Add(w.Context(), w.records(5, 6)...))
		w.equal("records", w.laneLength(), records)

		w.ok(w.pool.Add(w.Context(), w.nodes[5].record, must(w.nodes[6].record.OfThisBuild().Sign(w.nodes[6].identity))))
		w.equal("waiting mandates", len(w.pool.Waiting()), 1)
	})
}

func TestTheLogIsNotRaisedBesideAnOutdatedOperatorWhoseAdmissionWaits(t *testing.T) {
	shape{operators: 4, strangers: 1}.run(t, func(w *world) {
		w.greetAsV031(5)
		w.ok(w.pool.Upgrade(w.Context()))
		time.Sleep(poolDelay / 2)
		w.ok(w.pool.Add(w.Context(), w.nodes[5].record))
		time.Sleep(poolDelay / 2)
		w.done(w.pool.Resume(w.Context()))
		w.equal("the version", w.pool.State().Version, uint32(1))
		w.refused("op5 runs an earlier release", w.pool.Unread().Unconfirmed)
	})
}

func TestAnUpgradeSendsItsLastRecordAgainAfterAReorg(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.SetDelay(w.Context(), 50*time.Second))
		time.Sleep(poolDelay)
		hasReorged := false
		w.pool.Progress = func(step string, _, _ int) {
			if strings.HasPrefix(step, "waiting for finality") && w.pool.State().HasShutOutOldReaders() && !hasReorged {
				hasReorged = true
				w.ledger.Reorg(1, true)
			}
		}
		w.ok(w.pool.Upgrade(w.Context()))
		w.equal("a reorg, and shut out for good", []bool{hasReorged, w.pool.FinalState().HasShutOutOldReaders()}, []bool{true, true})
	})
}
