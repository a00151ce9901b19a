package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// besideAFallback returns an operator whose own clock and first node's are off alike, and whose fallback's is an hour behind theirs.
func besideAFallback(t *testing.T, ahead time.Duration) *operator {
	o := newOperator(t, 650, midSlot-ahead)
	o.wallAhead, o.frozen = ahead, -ahead
	o.nodes = []*node{{ahead: ahead}, {ahead: ahead - time.Hour}}
	o.start(o.disk)
	o.run(2 * o.chain.SlotLength)
	return o
}

func TestASparesWrongClockCostsNoSlot(t *testing.T) {
	known.Bug(t, "M68", `slot 652 has begun`)
	expect(t, "slot 652 has begun", besideAFallback(t, 0).begun(652), true)
}

// The same readings, and now the fallback alone is right. What is signed an hour early would be signed again after a restore.
func TestASparesClockMayBeTheOnlyRightOne(t *testing.T) {
	fallbackWrong, fallbackRight := besideAFallback(t, 0), besideAFallback(t, time.Hour)
	expect(t, "our own clocks", fallbackRight.instant(), fallbackWrong.instant())
	for i, n := range fallbackRight.nodes {
		expect(t, "a reading", *n.last, *fallbackWrong.nodes[i].last)
	}
	expect(t, "slot 652 has begun", fallbackRight.begun(652), false)
}
