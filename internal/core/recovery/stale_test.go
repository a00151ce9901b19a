package recovery_test

import (
	"fmt"
	"testing"
	"time"
)

// servesStale has the node answer with headers of some age, from just before slot 60 until a moment in that slot.
// Our clock may be off, so the slot is the one that it shows.
func (o *operator) servesStale(age, until time.Duration) {
	o.runTo(60, -o.wallAhead-ms)
	o.nodes[0].ahead = -age
	o.runTo(60, -o.wallAhead+until)
	o.nodes[0].ahead = 0
}

func TestStaleDateHeadersAreNoStart(t *testing.T) {
	for _, wallAhead := range []time.Duration{-499 * ms, -200 * ms, 0, 300 * ms, 499 * ms} {
		for _, age := range []time.Duration{1500 * ms, 2400 * ms, 5 * time.Second, time.Hour} {
			for _, until := range []time.Duration{6 * ms, 300 * ms, 1200 * ms} {
				t.Run(fmt.Sprintf("clock %v, age %v, until %v", wallAhead, age, until), func(t *testing.T) {
					o := newOperator(t, 50, midSlot)
					o.wallAhead, o.roundTrip = wallAhead, 4*ms
					o.start(o.disk)
					o.servesStale(age, until)
					o.run(1700 * ms)
					expect(t, "slot 60 has begun", o.begun(60), true)
					o.plans(65, 5)
					o.runTo(64, midSlot)
					expect(t, "starts", o.starts, 0)
				})
			}
		}
	}
}

func TestAStaleDateHeaderHidesNoSnapshot(t *testing.T) {
	for _, wallAhead := range []time.Duration{-499 * ms, -200 * ms, 0, 300 * ms, 499 * ms} {
		for _, age := range []time.Duration{1010 * ms, 1100 * ms, 1400 * ms, 2100 * ms, 5 * time.Second} {
			for until := 6 * ms; until < 1200*ms; until += 130 * ms {
				for _, stale := range []time.Duration{3 * time.Second, 5 * time.Second} {
					o := newOperator(t, 50, midSlot)
					o.wallAhead, o.roundTrip = wallAhead, 4*ms
					o.start(o.disk)
					o.servesStale(stale, until)
					o.resume(age)
					o.expectNoticedBy(60, fmt.Sprintf("clock %v, age %v, %v stale until %v", wallAhead, age, stale, until))
				}
			}
		}
	}
}

// In each case the node's next reading is about what our own clock shows.
func TestASnapshotThatBringsANodeInStepIsAStart(t *testing.T) {
	for name, arrange := range map[string]func(*operator){
		"our clock was ahead": func(o *operator) {
			o.wallAhead = time.Minute
			o.runTo(51, time.Second)
		},
		"the node's clock has long been behind": func(o *operator) {
			o.nodes[0].ahead = -time.Minute
			o.runTo(53, time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := owner(t, 50)
			arrange(o)
			o.starts = 0
			o.resume(time.Minute)
			o.run(o.chain.SlotLength)
			expect(t, "starts", o.starts, 1)
		})
	}
}

// The node is still busy after it has returned, so the slot's second check gets a stale header too.
func TestASecondStaleDateHeaderHidesNoSnapshot(t *testing.T) {
	for _, wallAhead := range []time.Duration{-499 * ms, 0, 499 * ms} {
		for _, age := range []time.Duration{1010 * ms, 1400 * ms, 2100 * ms, time.Minute} {
			for _, behind := range []time.Duration{600 * ms, 1200 * ms} {
				o := newOperator(t, 50, midSlot)
				o.wallAhead, o.roundTrip = wallAhead, 4*ms
				o.start(o.disk)
				o.servesStale(4*time.Second, 600*ms)
				o.run(250 * ms)
				expect(t, "slot 60 has begun", o.begun(60), false)
				o.starts = 0
				o.resume(age)
				o.nodes[0].ahead = -age - behind
				what := fmt.Sprintf("clock %v, age %v, then %v behind", wallAhead, age, behind)
				for range (200*ms + max(wallAhead, 0)) / (20 * ms) { // until just after the check
					o.run(20 * ms)
					expect(t, what+": the snapshot may sign", o.begun(60), false)
				}
				o.nodes[0].ahead = 0
				o.expectNoticedBy(60, what)
			}
		}
	}
}
