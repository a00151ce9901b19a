package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// firstBegun runs until the machine takes a slot for begun, and returns how long after its true start that is.
func (o *operator) firstBegun(s duty.Slot) time.Duration {
	o.t.Helper()
	o.runTo(s, -3*time.Second)
	for !o.begun(s) {
		if o.run(ms); o.now.After(o.chain.Start(s + 1)) {
			o.t.Fatalf("slot %d never began", s)
		}
	}
	return o.now.Sub(o.chain.Start(s))
}

func TestAStartIsPlacedTwoSkewsAfterOurClock(t *testing.T) {
	for into, want := range map[time.Duration]duty.Slot{-2*maxSkew - 10*ms: 53, -2 * maxSkew: 54, 0: 54} {
		o := newOperator(t, 54, into)
		o.start(o.disk)
		o.run(1300 * ms)
		o.expectStart(want)
	}
}

func TestAStartIsPlacedByTheLatestClock(t *testing.T) {
	for right := range 3 {
		for into, want := range map[time.Duration]duty.Slot{-950 * ms: 53, -maxSkew: 54} {
			o := newOperator(t, 54, into)
			o.wallAhead, o.nodes = -900*ms, []*node{{ahead: -900 * ms}, {ahead: -900 * ms}, {ahead: -900 * ms}}
			o.nodes[right].ahead = map[duty.Slot]time.Duration{53: 0, 54: -maxSkew / 2}[want]
			o.start(o.disk)
			o.run(1300 * ms)
			o.expectStart(want)
		}
	}
}

func TestReadingsAreAwaitedOnlyWhereTheyCanWinASlot(t *testing.T) {
	startedIn(t, 53).expectStart(53) // at the first reading

	o := newOperator(t, 54, -950*ms) // by that reading, the start may be at the very edge of the slot
	o.wallAhead = -400 * ms
	o.start(o.disk)
	o.expectUnplaced()
	o.run(1300 * ms)
	o.expectStart(53)

	o = newOperator(t, 54, -950*ms)
	o.wallAhead, o.roundTrip = -400*ms, 900*ms // no reading will ever tell
	o.start(o.disk)
	o.run(4 * time.Second)
	o.expectStart(54)
}

func TestASlotHasBegunOnceEveryClockSaysSo(t *testing.T) {
	tier.Slow(t)
	for _, test := range []struct {
		wall        time.Duration
		nodes       []time.Duration
		from, until time.Duration
	}{
		{0, []time.Duration{0}, 0, 5 * ms},
		{300 * ms, []time.Duration{300 * ms}, -300 * ms, -295 * ms},
		{-300 * ms, []time.Duration{0}, 300 * ms, 305 * ms},
		{0, []time.Duration{900 * ms}, 0, 5 * ms},
		{900 * ms, []time.Duration{0}, 0, maxSkew / 4},
		{900 * ms, []time.Duration{0, 900 * ms}, 0, maxSkew / 4},
		{900 * ms, []time.Duration{900 * ms, 0}, 0, maxSkew / 4},
	} {
		o := newOperator(t, 50, 123*ms)
		o.wallAhead, o.roundTrip, o.nodes = test.wall, 4*ms, nil
		for _, ahead := range test.nodes {
			o.nodes = append(o.nodes, &node{ahead: ahead})
		}
		o.start(o.disk)
		for s := duty.Slot(51); s < 150; s++ {
			if late := o.firstBegun(s); late < test.from || late > test.until {
				t.Fatalf("%+v: slot %d was taken for begun after %v", test, s, late)
			}
		}
	}
}

func TestASnapshotWithFrozenClocksBeginsNoSlotOnOldReadings(t *testing.T) {
	o := owner(t, 59)
	o.runTo(60, -time.Second)
	o.roundTrip = 100 * ms
	away := 5 * o.chain.SlotLength
	o.wallAhead, o.frozen = -away, away
	o.stall(away)
	for range 300 {
		o.run(10 * ms)
		expect(t, "slot 60 has begun", o.begun(60), false)
	}
	expect(t, "starts", o.starts, 1)
}

func TestASigningLimitWaitsForAFreshReading(t *testing.T) {
	o := owner(t, 50)
	var err error
	o.do(func() { _, err = o.setLowestLimit(duty.Watermark{}) })
	expect(t, "half a slot after a reading", err, recovery.ErrUnplaced)
	o.run(0)
	_, err = o.setLowestLimit(duty.Watermark{})
	expect(t, "after the reading that it ordered", err, nil)
}

func TestAReadingFromBeforeThePoolAskedGivesNoSigningLimit(t *testing.T) {
	o := owner(t, 50)
	o.runTo(60, 100*ms)
	var err error
	o.do(func() {
		o.ExpectHandovers()
		_, err = o.setLowestLimit(duty.Watermark{})
	})
	expect(t, "just after a slot's reading", err, recovery.ErrUnplaced)
	o.run(0)
	_, err = o.setLowestLimit(duty.Watermark{})
	expect(t, "after the reading that it ordered", err, nil)
}

func TestAClockThatIsBehindStaysKnownToBe(t *testing.T) {
	o := newOperator(t, 50, 0)
	o.roundTrip, o.wallAhead = 4*ms, -300*ms
	o.start(o.disk)
	for s := duty.Slot(51); s < 500; s++ {
		if o.runTo(s, time.Second); o.Clock.Lead() > -50*ms {
			t.Fatalf("in slot %d the lead is %v", s, o.Clock.Lead())
		}
	}
}

func TestEachOfTwoShortSnapshotsIsNoticed(t *testing.T) {
	const away = 1500 * ms
	o := newOperator(t, 50, 0)
	o.roundTrip = 4 * ms
	o.start(o.disk)
	for _, s := range []duty.Slot{60, 80} {
		o.runTo(s, midSlot)
		before := o.starts
		o.wallAhead, o.frozen = -away, o.frozen+away
		o.stall(away)
		o.runTo(s+1, away+2*time.Second)
		expect(t, "starts", o.starts, before+1)
		o.runTo(s+5, 0)
		o.wallAhead = 0
	}
}

func TestACachedDateHeaderIsNoStart(t *testing.T) {
	tier.Slow(t)
	for phase := time.Duration(0); phase < time.Second; phase += 70 * ms {
		o := newOperator(t, 50, phase)
		o.roundTrip, o.nodes[0].ages = 4*ms, rand.New(rand.NewPCG(uint64(phase), 0))
		o.start(o.disk)
		for s := duty.Slot(51); s < 90; s++ {
			if late := o.firstBegun(s); late < 0 || late > time.Second {
				t.Fatalf("slot %d was taken for begun after %v", s, late)
			}
		}
		expect(t, "starts", o.starts, 0)
		expect(t, "notices", strings.Contains(o.notices, "signing has stopped"), false)
	}
}

func TestWhatCountsAsAStart(t *testing.T) {
	oversleep := func(by time.Duration) func(*operator) {
		return func(o *operator) { o.stall(o.sleep + by) }
	}
	setWall := func(by time.Duration) func(*operator) {
		return func(o *operator) { o.wallAhead += by }
	}
	setNode := func(by time.Duration) func(*operator) {
		return func(o *operator) { o.nodes[0].ahead += by }
	}
	for name, test := range map[string]struct {
		event  func(*operator)
		starts int
	}{
		"a stall of a second":            {oversleep(time.Second), 0},
		"a longer stall":                 {oversleep(time.Second + ms), 1},
		"a step of one skew":             {setWall(maxSkew), 0},
		"a step of two skews":            {setWall(2 * maxSkew), 0},
		"a larger step forward":          {setWall(2*maxSkew + ms), 1},
		"a larger step back":             {setWall(-2*maxSkew - ms), 1},
		"a node's step of one skew":      {setNode(maxSkew), 0},
		"a node's leap forward":          {setNode(2 * time.Second), 1},
		"a node's leap back":             {setNode(-2 * time.Second), 0},
		"a head as early as gossip lets": {func(o *operator) { o.runTo(51, -1500*ms); o.do(func() { o.HearHead(51) }) }, 0},
		"an earlier head":                {func(o *operator) { o.runTo(51, -1501*ms); o.do(func() { o.HearHead(51) }) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			o := owner(t, 50)
			test.event(o)
			o.run(time.Minute)
			expect(t, "starts", o.starts, test.starts)
			expect(t, "the start has moved", !o.State().Placed || o.State().StartSlot > 15, test.starts > 0)
		})
	}
}

func TestDisagreeingClocksStopEverythingUntilTheyAgree(t *testing.T) {
	for _, nodeAhead := range []time.Duration{1200 * ms, -2200 * ms, time.Hour, -time.Hour} {
		for wrong := range 3 {
			ahead := []time.Duration{-nodeAhead, nodeAhead, nodeAhead}[wrong]
			t.Run(fmt.Sprintf("clock %d off by %v", wrong, ahead), func(t *testing.T) {
				o := newOperator(t, 50, midSlot)
				o.nodes = []*node{{}, {}}
				o.start(o.disk)
				clock := []*time.Duration{&o.wallAhead, &o.nodes[0].ahead, &o.nodes[1].ahead}[wrong]
				*clock = ahead
				o.runTo(61, midSlot)
				o.sees(68, 5)
				expect(t, "a plan", o.hasPlan(6), false)
				expect(t, "the clock is wrong", o.State().ClockWrong, true)
				expect(t, "slot 51 has begun", o.begun(51), false)
				o.expectSaidOnce("signing has stopped")

				*clock = 0
				o.runTo(63, 0)
				expect(t, "slot 62 has begun", o.begun(62), true)
				if start := o.State().StartSlot; start > 62 {
					t.Errorf("the wrong clock left a start in slot %d", start)
				}
			})
		}
	}
}

// The machine's clocks stood still, as in a snapshot of a virtual machine.
func TestASnapshotWhoseClocksStoodStillIsFoundOutByTheNode(t *testing.T) {
	o := owner(t, 50)
	o.frozen, o.wallAhead = 30*time.Minute, -30*time.Minute
	o.now, o.wakeAt = o.now.Add(o.frozen), o.wakeAt.Add(o.frozen)
	o.run(50 * time.Second)
	o.expectUnplaced()
	o.wallAhead = 0
	o.run(time.Second)
	o.expectStart(204)
}

func TestAReadingFromBeforeTheStartPlacesNothing(t *testing.T) {
	o := owner(t, 50)
	o.nodes[0].down = true // its last reading is repeated
	o.stall(time.Minute)
	o.run(time.Minute)
	o.expectUnplaced()
}

func TestARepeatedOrOvertakenReadingChangesNothing(t *testing.T) {
	o := owner(t, 50)
	stale := recovery.Reading{Date: o.now.Add(time.Hour), Asked: o.nodes[0].last.Asked, Answered: o.nodes[0].last.Answered}
	o.do(func() { o.HearClocks(stale.Asked, []recovery.Reading{stale}) })
	o.expectStart(15)
}

func TestANodeThatAnswersLateCanStillMoveTheStart(t *testing.T) {
	for behind, starts := range map[time.Duration]int{0: 0, time.Minute: 1} {
		o := newOperator(t, 53, midSlot)
		o.wallAhead, o.nodes = -behind, []*node{{ahead: -behind}, {down: true}}
		o.start(o.disk)
		o.nodes[1].down = false
		o.run(time.Minute)
		expect(t, "starts", o.starts, starts)
		expect(t, "placed", o.State().Placed, starts == 0)
	}
}

func TestASilentNodeKeepsItsVetoFor32Slots(t *testing.T) {
	o := newOperator(t, 50, midSlot)
	o.nodes = []*node{{}, {ahead: -time.Hour}}
	o.start(o.disk)
	o.nodes[1].down = true
	o.runTo(82, 0)
	o.expectUnplaced()
	o.runTo(84, 0)
	o.expectStart(50)
	o.runTo(200, 0)
	o.expectSaidOnce("signing has stopped")
}

func TestTheOnlyNodeIsNeverForgotten(t *testing.T) {
	o := newOperator(t, 50, midSlot)
	o.wallAhead = time.Hour
	o.start(o.disk)
	o.nodes[0].down = true
	o.runTo(150, 0)
	o.expectUnplaced()
	expect(t, "the clock is wrong", o.State().ClockWrong, true)
}

func TestANodeWithNoDateHeaderLeavesItToOurClock(t *testing.T) {
	o := newOperator(t, 53, midSlot)
	o.nodes[0].undated = true
	o.start(o.disk)
	o.expectStart(53)
	if late := o.firstBegun(150); late < 0 || late > ms {
		t.Errorf("the slot was taken for begun after %v", late)
	}
	o.expectSaidOnce("no Date header")
	expect(t, "starts", o.starts, 0)
}

func TestANodeWithNoDateHeaderDoesNotOutvoteOneWithIt(t *testing.T) {
	o := newOperator(t, 53, midSlot)
	o.wallAhead, o.nodes = time.Minute, []*node{{undated: true}, {}}
	o.start(o.disk)
	o.run(time.Minute)
	o.expectUnplaced()
}

func TestAHeadFromTheFutureStopsEverythingUntilItIsTakenBack(t *testing.T) {
	o := owner(t, 50)
	o.do(func() { o.HearHead(1 << 20) })
	o.runTo(52, midSlot)
	o.expectUnplaced()
	expect(t, "the clock is wrong", o.State().ClockWrong, true)
	o.do(func() { o.HearHead(52) })
	if state := o.State(); !o.begun(52) || state.StartSlot < 50 || state.StartSlot > 52 {
		t.Errorf("got %+v", state)
	}
}

// Our clock is 5 s behind, and only the blocks show it. An earlier image may have signed in the slot of such a block.
func TestAHeadFromTheFuturePlacesTheStartInItsSlot(t *testing.T) {
	o := newOperator(t, 59, midSlot)
	o.wallAhead, o.nodes[0].undated = -5*time.Second, true
	o.start(o.disk)
	o.runTo(60, time.Second)
	o.do(func() { o.HearHead(60) })
	o.runTo(60, midSlot)
	o.expectStart(60)
	o.refuses(65, 5)
}

func TestALongWaitForTheNodeAddsOnlyTheDriftToTheStart(t *testing.T) {
	for wait, want := range map[time.Duration]duty.Slot{10 * time.Minute: 53, 24 * time.Hour: 57} { // a day can drift by 43 s
		o := newOperator(t, 53, midSlot)
		o.nodes[0].down = true
		o.start(o.disk)
		o.run(wait)
		o.expectUnplaced()
		now, _ := o.chain.SlotAt(o.now)
		o.nodes[0].down = false
		o.do(func() { o.HearHead(now) })
		o.run(3 * time.Second)
		o.expectStart(want)
		o.plans(now, 4)
	}
}

func TestAnEpochIsEnteredOnTimeWithNoOtherInput(t *testing.T) {
	o := owner(t, 59)
	o.sees(65, 5)
	for !o.hasPlan(6) {
		o.run(o.sleep)
	}
	if late := o.now.Sub(o.chain.Start(60)); late < 0 || late > 10*ms {
		t.Errorf("the plan was written %v into its epoch", late)
	}
}

// A start that is noticed only at the next slot's timer would fall in the next epoch, and cost all of that.
func TestAStepInAnEpochsLastSlotIsNoticedInThatEpoch(t *testing.T) {
	for name, test := range map[string]struct{ before, step func(*operator) }{
		"our clock is set":            {func(*operator) {}, func(o *operator) { o.wallAhead = 1100 * ms }},
		"a node's clock is put right": {func(o *operator) { o.nodes[0].ahead = -time.Minute }, func(o *operator) { o.nodes[0].ahead = 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			for _, into := range []time.Duration{midSlot + 1500*ms, 9500 * ms} {
				o := owner(t, 56)
				test.before(o)
				o.runTo(59, into)
				test.step(o)
				o.runTo(60, midSlot)
				o.expectStart(59)
			}
		})
	}
}

// The rig fails any test in which the machine spins. This one also bounds how often it wakes and reads.
func TestTheMachineRestsAndNeverSleepsLongerThanASlot(t *testing.T) {
	for name, test := range map[string]struct {
		arrange         func(*operator)
		looks, readings int // in each slot, at most
	}{
		"all is well":     {func(*operator) {}, 4, 1},
		"fenced":          {func(o *operator) { o.stall(time.Minute); o.sees(59, 1) }, 4, 1},
		"no Date header":  {func(o *operator) { o.nodes[0].undated = true }, 4, 1},
		"a slow node":     {func(o *operator) { o.roundTrip = 2 * time.Second; o.start(o.disk) }, 6, 3},
		"a hung node":     {func(o *operator) { o.roundTrip = time.Hour; o.start(o.disk) }, 4, 0},
		"a dead fallback": {func(o *operator) { o.nodes = []*node{{}, {}}; o.start(o.disk); o.nodes[1].down = true }, 8, 3},
		"a dead node":     {func(o *operator) { o.nodes[0].down = true }, 8, 3},
		"no node yet":     {func(o *operator) { o.nodes[0].down = true; o.start(o.disk) }, 36, 17},
		"a wrong clock":   {func(o *operator) { o.wallAhead = time.Hour }, 250, 3},
	} {
		t.Run(name, func(t *testing.T) {
			o := owner(t, 50)
			test.arrange(o)
			const slots, burst = 200, 11
			o.looks, o.readings = 0, 0
			for range slots {
				if o.run(o.chain.SlotLength); o.sleep > o.chain.SlotLength {
					t.Fatalf("it would sleep for %v", o.sleep)
				}
			}
			atEdges := 20 * 60 // every 50 ms through the last 3 s of 20 epochs
			if o.State().ClockWrong {
				atEdges = 0 // it looks that often anyway
			}
			if o.looks > slots*test.looks+atEdges || o.readings > slots*test.readings+burst {
				t.Errorf("%d looks and %d readings in %d slots", o.looks, o.readings, slots)
			}
		})
	}
}

// A beacon client repeats a dead node's last reading for ever.
func TestAForgottenNodesLastReadingIsNoStart(t *testing.T) {
	o := newOperator(t, 50, midSlot)
	o.nodes = append(o.nodes, &node{ahead: time.Hour})
	o.start(o.disk)
	o.run(time.Second)
	o.nodes[1].down = true
	o.runTo(90, midSlot)
	expect(t, "starts", o.starts, 0)
	o.expectStart(50)
}
