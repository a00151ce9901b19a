package recovery_test

import (
	"math/rand/v2"
	"testing"
	"time"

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
