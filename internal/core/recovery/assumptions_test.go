package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// In each of these an honest member votes twice in an epoch, and so counts as Byzantine.

func (o *operator) expectNoSecondVote(s duty.Slot, source duty.Epoch) {
	o.t.Helper()
	if o.sees(s, source); o.begun(s) && o.Guard.Allows(o.validator(0), s, o.vote(s, source)) == nil {
		o.t.Fatalf("it may vote again in epoch %d", o.chain.EpochOf(s))
	}
}

func TestAnOldDiskWhoseClocksAreAllBehindVotesOnce(t *testing.T) {
	known.Bug(t, "S1343", "it may vote again in epoch 5")
	o := owner(t, 49)
	old := o.image()
	o.runTo(55, time.Second)
	o.plans(55, 4)
	o.signs(55, 4)
	behind := 7 * o.chain.SlotLength
	o.wallAhead, o.nodes[0].ahead = -behind, -behind
	o.start(old)
	o.run(behind)
	o.expectNoSecondVote(55, 4)
}

// The process carried on after the snapshot, and voted as slot 50 began.
func TestASnapshotOfUnderASecondVotesOnce(t *testing.T) {
	known.Bug(t, "S1344", "it may vote again in epoch 5")
	o := owner(t, 49)
	o.runTo(50, -100*ms)
	o.resume(800 * ms)
	o.run(time.Second)
	o.expectNoSecondVote(50, 4)
}

func TestARestoredDiskThatIsVouchedForVotesOnce(t *testing.T) {
	known.Bug(t, "S1345", "it may vote again in epoch 5")
	o := keeper(t, 49)
	old := o.image()
	o.runTo(52, time.Second)
	o.plans(52, 4)
	o.signs(52, 4)
	o.start(old)
	o.runTo(55, time.Second)
	o.do(o.Vouch)
	o.expectNoSecondVote(55, 4)
}
