package recovery_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestTwoLegalStepsOfOurClockAreNoStart(t *testing.T) {
	for _, sharedByNode := range []bool{false, true} {
		for _, from := range []time.Duration{450 * ms, -450 * ms} {
			o := newOperator(t, 50, midSlot)
			set := func(ahead time.Duration) {
				o.wallAhead = ahead
				if sharedByNode {
					o.nodes[0].ahead = ahead / 2
				}
			}
			set(from)
			o.start(o.disk)
			o.runTo(53, midSlot)
			set(-from) // the machine sleeps through both steps
			o.runTo(57, 0)
			expect(t, "starts", o.starts, 0)
		}
	}
}

func TestLoweringTheSkewOpensNoSlotTwice(t *testing.T) {
	o := newOperator(t, 50, midSlot)
	o.wallAhead = maxSkew
	o.nodes[0].undated = true
	o.start(o.disk)
	o.runTo(54, -maxSkew)
	expect(t, "slot 54 has begun", o.begun(54), true)

	o.skew = 10 * ms
	o.wallAhead = -o.skew
	o.start(o.disk)
	o.expectStart(54)
}

func TestAHealthyClockAndACachedDateNeverStopTheSigning(t *testing.T) {
	for seed := range uint64(12) {
		o := newOperator(t, 50, midSlot)
		o.wallAhead = []time.Duration{-499 * ms, 0, 499 * ms}[seed%3]
		o.roundTrip = 4 * ms
		o.nodes[0].ages = rand.New(rand.NewPCG(seed, 0))
		o.start(o.disk)
		for s := duty.Slot(51); s < 200; s++ {
			o.runTo(s, 1200*ms)
			expect(t, "the slot has begun", o.begun(s), true)
		}
		expect(t, "starts", o.starts, 0)
	}
}

// The wait for the block must not end before the node's clock says so, and not long after.
func TestTheLeadIsNeverTooLowAndSoonClose(t *testing.T) {
	for _, wallAhead := range []time.Duration{-490 * ms, -300 * ms, -40 * ms, 3 * ms, 40 * ms, 300 * ms, 490 * ms} {
		o := newOperator(t, 50, midSlot)
		o.wallAhead = wallAhead
		o.roundTrip = 2 * ms
		o.start(o.disk)
		for s := duty.Slot(51); s < 150; s++ {
			o.runTo(s, time.Second)
			tooHigh := o.Clock.Lead() - wallAhead
			if tooHigh < -o.roundTrip || s > 60 && tooHigh > maxSkew/6 {
				t.Fatalf("our clock is %v ahead, and in slot %d the lead is %v", wallAhead, s, o.Clock.Lead())
			}
		}
	}
}

func TestTrueClocksCostOneRoundTripAndLeaveTheWaitAlone(t *testing.T) {
	for _, roundTrip := range []time.Duration{ms, 80 * ms} {
		o := newOperator(t, 50, midSlot)
		o.roundTrip = roundTrip
		o.start(o.disk)
		for s := duty.Slot(51); s < 150; s++ {
			o.runTo(s, roundTrip)
			expect(t, "the slot has begun", o.begun(s), true)
			expect(t, "the lead", o.Clock.Lead(), 0)
		}
	}
}

// The right node's first answer in the slot says that the slot has not begun, and that node gives no other answer.
func TestANodeThatFallsSilentIsWaitedForUntilItMustHaveReachedTheSlot(t *testing.T) {
	o := newOperator(t, 50, 0)
	o.wallAhead = 900 * ms
	o.nodes = []*node{{}, {ahead: o.wallAhead}}
	o.start(o.disk)
	o.runTo(58, -899*ms)
	o.nodes[0].down = true
	o.runTo(58, -ms)
	expect(t, "begun a moment early", o.begun(58), false)
	o.runTo(58, 300*ms)
	expect(t, "begun", o.begun(58), true)
}

func TestSlotsThatAreNoWholeSecondsAreNotDelayed(t *testing.T) {
	o := newOperator(t, 0, -time.Minute)
	o.chain = &duty.Chain{Genesis: o.chain.Genesis, SlotLength: 2300 * ms, SlotsPerEpoch: 10}
	o.roundTrip = ms
	o.start(o.disk)
	for s := duty.Slot(1); s < 100; s++ {
		o.runTo(s, o.roundTrip)
		expect(t, "the slot has begun", o.begun(s), true)
		expect(t, "the lead", o.Clock.Lead(), 0)
	}
}

// A node's clock that is put forward can look like a snapshot. That start must not wait for the next epoch.
func TestASlowNodeThatIsPutRightInAnEpochsLastSlotDoesNotCostTheNextEpoch(t *testing.T) {
	for behind := 1000 * ms; behind < 3*time.Second; behind += 37 * ms {
		o := owner(t, 56)
		o.nodes[0].ahead = -behind
		o.runTo(59, 9500*ms)
		o.nodes[0].ahead = 0
		o.runTo(60, midSlot)
		if start := o.State().StartSlot; start > 59 || !o.begun(60) {
			t.Errorf("the node was %v behind, and the start is in slot %d", behind, start)
		}
	}
}

func TestTheStateSaysHowEachNodesClockStands(t *testing.T) {
	o := newOperator(t, 50, midSlot)
	o.nodes = []*node{{}, {ahead: -1900 * ms}, {undated: true}, {ahead: time.Hour, untrusted: true}}
	o.start(o.disk)
	o.runTo(53, midSlot)
	clocks := o.State().Clocks
	expect(t, "the true node", clocks[0], recovery.NodeClock{Node: "node0"})
	slow := clocks[1]
	if !slow.Delays || slow.Vetoes || slow.OffsetMS/100 != -19 || slow.DelayMS < 1900 || slow.DelayMS > 2100 {
		t.Errorf("the slow node: got %+v", slow)
	}
	expect(t, "the undated node", clocks[2], recovery.NodeClock{ID: 2, Node: "node2", Undated: true})
	expect(t, "the untrusted node", clocks[3],
		recovery.NodeClock{ID: 3, Node: "node3", OffsetMS: 3_600_000, Untrusted: true})
	o.expectSaidOnce("node1 is behind ours, and holds up")

	o.nodes[1].ahead = 5 * time.Second
	o.runTo(55, midSlot)
	expect(t, "the fast node", o.State().Clocks[1],
		recovery.NodeClock{ID: 1, Node: "node1", OffsetMS: 5000, Vetoes: true})
	o.expectSaidOnce("signing has stopped: the clock of beacon node node1 is at least 5s ahead of ours")
}

func TestANodeThatIsAddedCostsNothingAndOneThatIsRemovedHasNoVeto(t *testing.T) {
	o := owner(t, 50)
	o.nodes = append(o.nodes, &node{})
	o.runTo(51, 0)
	expect(t, "begun with a new node", o.begun(51), true)

	o.nodes = append(o.nodes, &node{ahead: -time.Hour})
	o.runTo(52, midSlot)
	expect(t, "begun with a wrong node", o.begun(52), false)
	o.nodes = o.nodes[:2]
	o.runTo(53, 0)
	expect(t, "begun without it", o.begun(53), true)
	expect(t, "starts", o.starts, 0)
}

// The first request is late by as much as the step, so the node is not seen to lag.
func TestAStepJustAsASlotBeginsCountsForThatSlotsWait(t *testing.T) {
	o := owner(t, 50)
	o.runTo(51, -time.Microsecond)
	o.wallAhead = 40 * ms
	o.runTo(51, time.Second)
	if lead := o.Clock.Lead(); lead < 39*ms {
		t.Errorf("the lead is %v", lead)
	}
}

// The first node was frozen with the snapshot, and is put right with our clock.
// The second node gives the snapshot away.
func TestAClockThatCatchesUpInSmallStepsSignsAgain(t *testing.T) {
	o := newOperator(t, 45, midSlot)
	o.nodes = []*node{{}, {}}
	o.start(o.disk)
	o.runTo(52, midSlot)
	o.resume(20 * time.Second)
	o.nodes[0].ahead = o.wallAhead
	o.run(midSlot + time.Second)
	for o.wallAhead < 0 {
		o.wallAhead += 400 * ms
		o.nodes[0].ahead = o.wallAhead
		o.run(100 * ms)
	}
	o.runTo(57, time.Second)
	expect(t, "the slot has begun", o.begun(57), true)
}

// Only a block shows that our clock is behind. The clock has almost caught up when there is a second start.
func TestASecondStartDoesNotForgetABlockFromTheFuture(t *testing.T) {
	o := newOperator(t, 59, midSlot)
	o.nodes[0].undated = true
	o.wallAhead = -5 * time.Second
	o.start(o.disk)
	o.runTo(60, 2*time.Second)
	o.do(func() { o.HearHead(60) })
	o.wallAhead += 1700 * ms
	o.run(time.Second)
	o.expectStart(60)
}

// A start's margin is a second, so a clock that is put right any sooner before the next epoch must not cost that epoch.
func TestAClockThatIsPutRightAtTheLastMomentDoesNotCostTheNextEpoch(t *testing.T) {
	for _, wrong := range []time.Duration{843_217 * ms, -843_217 * ms, 1613 * ms} {
		for early := 3 * ms; early < 120*ms; early += 13 * ms {
			o := newOperator(t, 55, midSlot)
			o.wallAhead = wrong
			o.start(o.disk)
			o.runTo(60, -time.Second-early)
			o.wallAhead = 0
			o.runTo(60, midSlot)
			o.expectStart(59)
		}
	}
}

// No reading proves this snapshot's clock to be over a second behind. Only the node's jump shows that it is far off.
func TestAClockWithNoVetoIsWatchedOnceItsNodeHasJumped(t *testing.T) {
	for early := 3 * ms; early < 120*ms; early += 13 * ms {
		o := owner(t, 56)
		o.roundTrip = 20 * ms
		o.resume(1015 * ms)
		o.runTo(60, -time.Second-early)
		expect(t, "starts", o.starts, 1)
		expect(t, "the clock is known to be wrong", o.State().ClockWrong, false)
		o.wallAhead = 0
		o.runTo(60, midSlot)
		o.expectStart(59)
	}
}

// The second node shares our clock. The veto ends, and the slot is confirmed, while that clock is still catching up.
func TestStepsBeforeAndAfterASlotIsConfirmedAddUp(t *testing.T) {
	o := newOperator(t, 55, midSlot)
	o.nodes = []*node{{}, {}}
	o.start(o.disk)
	o.runTo(56, midSlot)
	o.resume(1300 * ms)
	o.nodes[1].ahead = o.wallAhead
	o.runTo(59, 10*time.Second)
	for o.wallAhead < 0 {
		o.wallAhead = min(0, o.wallAhead+400*ms)
		o.nodes[1].ahead = o.wallAhead
		o.run(100 * ms)
	}
	o.runTo(60, midSlot)
	o.expectStart(59)
}

func TestADelayThatLeavesNoTimeInAShortSlotIsAVeto(t *testing.T) {
	o := newOperator(t, 0, -time.Minute)
	o.chain = &duty.Chain{Genesis: o.chain.Genesis, SlotLength: 2 * time.Second, SlotsPerEpoch: 4}
	o.skew = 250 * ms
	o.start(o.disk)
	o.runTo(5, 0)
	o.wallAhead = time.Second
	o.runTo(9, 0)
	o.expectSaidOnce("signing has stopped")
	o.wallAhead = 240 * ms
	o.runTo(11, 100*ms)
	expect(t, "the slot has begun", o.begun(11), true)
}
