package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// expectNoticedBy runs through the first seconds of a slot. The slot must not begin before there has been a start.
func (o *operator) expectNoticedBy(s duty.Slot, what string) {
	o.t.Helper()
	for o.instant().Wall.Before(o.chain.Start(s).Add(4 * time.Second)) {
		o.run(5 * ms)
		if o.begun(s) && o.starts == 0 {
			o.t.Fatalf("%s: the snapshot may sign in slot %d", what, s)
		}
	}
	if o.starts == 0 {
		o.t.Fatalf("%s: the snapshot went unnoticed", what)
	}
}

func TestASnapshotOfOverASecondIsNoticedAtTheNextSlot(t *testing.T) {
	for _, wallAhead := range []time.Duration{-499 * ms, -200 * ms, 0, 40 * ms, 300 * ms, 499 * ms} {
		for _, age := range []time.Duration{1010 * ms, 1100 * ms, 1400 * ms, 1700 * ms, 2100 * ms, 3500 * ms} {
			// The parts of the age by which the wall clock catches up, each too small to be a start.
			for _, caughtUp := range []time.Duration{0, age / 2, age * 9 / 10, age} {
				for _, next := range []duty.Slot{52, 97, 141} {
					o := newOperator(t, 50, midSlot)
					o.wallAhead = wallAhead
					o.roundTrip = 4 * ms
					o.start(o.disk)
					o.runTo(next-1, midSlot)
					o.resume(age)
					for range 4 {
						o.wallAhead += caughtUp / 4
						o.run(10 * ms)
					}
					o.runTo(next, -time.Second)
					o.expectNoticedBy(next, fmt.Sprintf("clock %v, age %v, caught up %v", wallAhead, age, caughtUp))
				}
			}
		}
	}
}

// The answer with which a node reaches a slot sets what we expect of the next slot. It must not take in a snapshot's age.
func TestASnapshotThatIsTakenAsTheNodeReachesASlotIsNoticed(t *testing.T) {
	for _, wallAhead := range []time.Duration{40 * ms, 300 * ms, 499 * ms} {
		for _, roundTrip := range []time.Duration{ms, 4 * ms} {
			for taken := -20 * ms; taken <= 20*ms; taken += ms {
				o := newOperator(t, 50, midSlot)
				o.wallAhead = wallAhead
				o.roundTrip = roundTrip
				o.start(o.disk)
				o.runTo(55, taken)
				o.resume(1275 * ms)
				o.runTo(56, -time.Second)
				o.expectNoticedBy(56, fmt.Sprintf("clock %v, round trip %v, taken at %v", wallAhead, roundTrip, taken))
			}
		}
	}
}

func TestASnapshotOfOverThreeSecondsIsNoticedThoughTheNodeCachesItsDate(t *testing.T) {
	for seed := range uint64(60) {
		for _, caughtUp := range []time.Duration{0, 1500 * ms, 3010 * ms} {
			o := newOperator(t, 50, midSlot)
			o.wallAhead = []time.Duration{-499 * ms, 0, 499 * ms}[seed%3]
			o.roundTrip = 4 * ms
			o.nodes[0].ages = rand.New(rand.NewPCG(seed, 0))
			o.start(o.disk)
			o.runTo(69, midSlot)
			expect(t, "starts before the snapshot", o.starts, 0)
			o.resume(3010 * ms)
			for range 4 {
				o.wallAhead += caughtUp / 4
				o.run(10 * ms)
			}
			o.runTo(70, -time.Second)
			o.expectNoticedBy(70, fmt.Sprintf("seed %d, caught up %v", seed, caughtUp))
		}
	}
}

func TestASnapshotIsNoticedInTheFirstSlotAfterAWrongClockWasPutRight(t *testing.T) {
	for _, wrong := range []time.Duration{time.Minute, -time.Minute} {
		o := owner(t, 50)
		o.wallAhead = wrong
		o.runTo(52, 2*time.Second)
		o.wallAhead = 0
		o.runTo(52, midSlot)
		o.starts = 0
		o.resume(1100 * ms)
		o.runTo(53, -time.Second)
		o.expectNoticedBy(53, fmt.Sprint("the clock was off by ", wrong))
	}
}

func TestANodeThatIsFarAwayGivesASnapshotAwayToo(t *testing.T) {
	for _, wallAhead := range []time.Duration{0, 400 * ms} {
		o := newOperator(t, 50, midSlot)
		o.wallAhead = wallAhead
		o.roundTrip = 400 * ms
		o.start(o.disk)
		o.runTo(55, midSlot)
		o.resume(1010*ms + o.roundTrip)
		o.runTo(56, -time.Second)
		o.expectNoticedBy(56, fmt.Sprint("our clock is ahead by ", wallAhead))
	}
}

// By its own clock the snapshot is still far from the epoch's end, and nothing has shown that clock to be wrong.
func TestASnapshotDoesNotSleepThroughTheStepThatPutsItsClockRight(t *testing.T) {
	for age := 1100 * ms; age <= 6700*ms; age += 400 * ms {
		o := owner(t, 58)
		o.runTo(59, time.Second)
		o.resume(age)
		o.passUnwatched(o.chain.Start(60).Add(-time.Second - 260*ms))
		o.wallAhead = 0
		o.runTo(60, midSlot)
		o.expectStart(59)
	}
}

// The last chance goes by the nodes' clocks. A clock that is ahead of them must be watched for longer.
func TestAClockThatIsALittleAheadIsWatchedUntilTheTrueLastChance(t *testing.T) {
	for early := 910 * ms; early < 1300*ms; early += 20 * ms {
		o := newOperator(t, 55, midSlot)
		o.wallAhead = 700 * ms
		o.start(o.disk)
		o.passUnwatched(o.chain.Start(60).Add(-early))
		o.wallAhead = -310 * ms
		o.runTo(60, midSlot)
		o.expectStart(59)
	}
}

// passUnwatched is like run, but leaves the machine asleep at the end, so that its own timer decides the next look.
func (o *operator) passUnwatched(until time.Time) {
	for o.wakeAt.Before(until) {
		o.run(o.wakeAt.Sub(o.now))
	}
	o.now = until
}
