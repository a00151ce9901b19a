package recovery_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// resume puts the operator where a snapshot is that was taken some time ago, and whose clocks have stood still since.
func (o *operator) resume(age time.Duration) {
	o.frozen, o.wallAhead = o.frozen+age, o.wallAhead-age
	o.now, o.wakeAt = o.now.Add(age), o.wakeAt.Add(age)
}

// The earlier image has had the first seconds of slot 60, in which it can sign a block and write a plan.
// A younger snapshot is outside the promise.
func TestASnapshotOfThreeSecondsBeginsNoNewSlot(t *testing.T) {
	for _, ages := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, 2))} {
		o := newOperator(t, 45, midSlot)
		o.nodes[0].ages = ages
		o.start(o.disk)
		o.runTo(60, -10*ms)
		o.resume(3 * time.Second)
		o.run(20 * ms)
		if o.begun(60) && o.Guard.Open(60) {
			t.Errorf("the snapshot may sign in slot 60; its node caches the Date header: %v", ages != nil)
		}
	}
}

// Our clock and the first node's are set back together, as on one machine. The second node is right, and has only just fallen silent.
func TestAStartDoesNotTakeANodesVetoAway(t *testing.T) {
	o := newOperator(t, 45, midSlot)
	o.nodes = []*node{{}, {}}
	o.start(o.disk)
	o.runTo(59, midSlot)
	back := 5 * o.chain.SlotLength
	o.wallAhead, o.nodes[0].ahead, o.nodes[1].down = -back, -back, true
	o.run(2 * o.chain.SlotLength)
	if o.begun(56) && o.Guard.Open(56) {
		t.Errorf("slot 56 is open again, two slots after the right node last answered: %+v", o.State())
	}
}

// A time service steps the node's clock to and fro, once. An hour later that must cost nothing.
func TestASmallStepOfANodesClockIsForgotten(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 270 * ms {
		o := newOperator(t, 50, phase)
		o.wallAhead, o.roundTrip = 150*ms, ms
		o.start(o.disk)
		o.runTo(52, -time.Second)
		o.nodes[0].ahead = 300 * ms
		o.runTo(58, -time.Second)
		o.nodes[0].ahead = 0
		if late := o.firstBegun(360); late > 10*ms {
			t.Errorf("a slot was taken for begun after %v", late)
		}
	}
}

// The chain does not finalise. The plan on the disk is what lets this member restart while another is down.
func TestAnOwnerWritesThePlanThatItHasAdopted(t *testing.T) {
	o := startedIn(t, 53)
	o.runTo(60, time.Second)
	o.refuses(68, 1)
	o.hears(68, 1, 2, 3, 4)
	o.runTo(63, midSlot)
	o.do(func() { o.HearSource(o.vote(63, 1)) })
	o.start(o.disk)
	o.allows(68, 1, nil)
}

// With slots of 12 s, the start of slot 1<<30 does not fit in a time.Duration.
func TestAHeadWhoseTimeOverflowsPlacesNoStart(t *testing.T) {
	o := owner(t, 50)
	for _, head := range []duty.Slot{1 << 20, 1 << 30, 50} {
		o.do(func() { o.HearHead(head) })
		o.run(2 * time.Second)
	}
	if state := o.State(); state.StartSlot > 52 {
		t.Errorf("got %+v", state)
	}
}

// The first node was frozen with the snapshot. The second is right, gives the snapshot away, and then falls silent.
func TestTheReadingThatGivesASnapshotAwayKeepsItsVeto(t *testing.T) {
	o := newOperator(t, 45, midSlot)
	o.nodes = []*node{{}, {}}
	o.start(o.disk)
	o.runTo(59, midSlot)
	o.resume(time.Hour)
	o.nodes[0].ahead, o.roundTrip = -time.Hour, ms
	for o.starts == 0 {
		o.run(ms)
	}
	o.nodes[1].down = true
	o.run(2 * o.chain.SlotLength)
	if o.begun(61) && o.Guard.Open(61) {
		t.Errorf("the snapshot may sign in slot 61, an hour ago: %+v", o.State())
	}
}
