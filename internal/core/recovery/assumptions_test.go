package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// Each of these breaks an assumption. The member must still sign no conflict.

func (o *operator) expectNoSecondVote(s duty.Slot) {
	o.t.Helper()
	if o.sees(s, 4); o.begun(s) && o.Guard.Allows(o.validator(0), s, o.vote(s, 4)) == nil {
		o.t.Fatalf("it may vote again in epoch %d", o.chain.EpochOf(s))
	}
}

// startBehind starts an image with all of its clocks behind, and runs until they show what the true time was.
// So many of its three peers are as far behind, or lie.
func (o *operator) startBehind(image *memdisk.Disk, behind time.Duration, alike cluster.OperatorID) {
	o.wallAhead, o.nodes[0].ahead, o.frozen = -behind, -behind, behind
	o.awaitsPeers = true
	o.start(image)
	for peer := range cluster.OperatorID(3) {
		if peer < alike {
			o.hearsClock(2+peer, -behind)
		} else {
			o.hearsClock(2+peer, 0)
		}
	}
	o.run(behind)
}

// restoredBehind has the operator vote in slot 55, and start from a disk of slot 47 with all of its clocks seven slots behind.
func restoredBehind(t *testing.T, alike cluster.OperatorID) *operator {
	o := owner(t, 47)
	old := o.image()
	o.votes(55, 4)
	o.startBehind(old, 7*o.chain.SlotLength, alike)
	return o
}

func TestAnOldDiskWhoseClocksAreAllBehindVotesOnce(t *testing.T) {
	o := restoredBehind(t, 1)
	o.expectNoSecondVote(55)
	o.runTo(67, time.Second) // which is slot 60 by its clocks
	o.plans(65, 5)
}

// The image has the plan, and not the vote. Every peer's clock is right.
func TestAnOldDiskWhoseClocksAreAllBehindVotesOnceUnderAPlanThatItFinds(t *testing.T) {
	o := owner(t, 51)
	o.plans(55, 4)
	old := o.image()
	o.votes(55, 4)
	o.startBehind(old, 2*o.chain.SlotLength, 0)
	o.expectNoSecondVote(55)
}

func TestARestoredDiskThatIsVouchedForVotesOnce(t *testing.T) {
	o := keeper(t, 49)
	old := o.image()
	o.runTo(52, time.Second)
	o.plans(52, 4)
	o.signs(52, 4)
	o.start(old)
	o.runTo(55, time.Second)
	o.do(o.Vouch)
	o.expectNoSecondVote(55)
}
