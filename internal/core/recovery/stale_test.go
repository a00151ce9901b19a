package recovery_test

import (
	"fmt"
	"testing"
	"time"
)

// fallsBehind has the node's Date headers lag, from just before slot 60 until a moment in that slot, by our own clock.
func fallsBehind(t *testing.T, wallAhead, lag, until time.Duration) *operator {
	o := newOperator(t, 50, midSlot)
	o.wallAhead, o.roundTrip = wallAhead, 4*ms
	o.start(o.disk)
	o.runTo(60, -wallAhead-ms)
	o.nodes[0].ahead = -lag
	o.runTo(60, -wallAhead+until)
	o.starts = 0
	return o
}

// The node returns from stale headers, a snapshot is resumed, and the node is then busy again.
func TestASecondStaleDateHeaderHidesNoSnapshot(t *testing.T) {
	for _, wallAhead := range []time.Duration{-499 * ms, 0, 499 * ms} {
		for _, age := range []time.Duration{1010 * ms, 1400 * ms, 2100 * ms, time.Minute} {
			for _, behind := range []time.Duration{600 * ms, 1200 * ms} {
				o := fallsBehind(t, wallAhead, 4*time.Second, 600*ms)
				o.nodes[0].ahead = 0
				o.run(250 * ms)
				expect(t, "a start or slot 60 before the snapshot", o.starts > 0 || o.begun(60), false)
				o.resume(age)
				o.nodes[0].ahead = -age - behind
				what := fmt.Sprintf("clock %v, age %v, then %v behind", wallAhead, age, behind)
				o.expectNothingBegun(200*ms+max(wallAhead, 0), what)
				o.nodes[0].ahead = 0
				o.expectNothingBegun(2*o.chain.SlotLength, what)
				expect(t, what+": a start", o.starts > 0, true)
			}
		}
	}
}

// expectNothingBegun runs for some time, in which slot 60 must not begin before a start.
func (o *operator) expectNothingBegun(length time.Duration, what string) {
	o.t.Helper()
	for end := o.now.Add(length); o.now.Before(end) && o.starts == 0; o.run(5 * ms) {
		expect(o.t, what+": the snapshot may sign", o.begun(60), false)
	}
}

// One node has only served stale headers. The other's clock was set back, and its operator is then resumed from a snapshot
// of just that age. The two see the same, so no rule can spare the first a start (M10) and still notice the second.
func TestAReturnFromStaleHeadersLooksJustLikeASnapshot(t *testing.T) {
	for _, lag := range []time.Duration{2400 * ms, 5 * time.Second, time.Minute} {
		stale, resumed := fallsBehind(t, 0, lag, 200*ms), fallsBehind(t, 0, lag, 200*ms)
		stale.nodes[0].ahead = 0
		resumed.resume(lag)
		for range 2 * stale.chain.SlotLength / (20 * ms) {
			stale.run(20 * ms)
			resumed.run(20 * ms)
			expect(t, "our own clocks", resumed.instant(), stale.instant())
			expect(t, "the node's reading", *resumed.nodes[0].last, *stale.nodes[0].last)
		}
		expect(t, fmt.Sprint("a start after a snapshot of ", lag), resumed.starts > 0, true)
	}
}
