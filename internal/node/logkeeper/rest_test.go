package logkeeper

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestALaneAtRestIsSeldomReadAndNothingComesLater(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		resting, eager := w.start(1, ""), w.start(2, "")
		w.create(1)
		w.finalise()
		slots, heads := int(3*testpool.Epoch/slot), map[uint64]bool{}
		for range slots {
			w.pass(slot)
			heads[resting.readingsOf(poolID).headBlock.Number] = true
		}
		if len(heads) > slots/2 {
			w.Errorf("a lane at rest was read in %d of %d slots", len(heads), slots)
		}

		for records := 2; records < 6; records++ { // each in another slot of the epoch
			w.create(1)
			w.expect(resting, records, records-1, "")
			for range slots + records {
				w.pass(time.Until(time.Now().Truncate(slot).Add(slot - time.Millisecond)))
				eager.Refresh(w.Context(), poolID)
				got, want := resting.Health()[0], eager.Health()[0]
				if *got.Reach != *want.Reach || *got.HeadEpoch != *want.HeadEpoch || got.FinalRecords != want.FinalRecords {
					w.Fatalf("in slot %d a resting keeper is behind a fresh reading", w.presentSlot())
				}
				w.pass(time.Millisecond)
			}
		}
	})
}
