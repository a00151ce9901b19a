package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// besideASpare returns an operator whose own clock and first node's are off alike, and whose spare's is an hour behind theirs.
func besideASpare(t *testing.T, ahead time.Duration) *operator {
	o := newOperator(t, 650, midSlot-ahead)
	o.wallAhead, o.frozen = ahead, -ahead
	o.nodes = []*node{{ahead: ahead}, {ahead: ahead - time.Hour}}
	o.start(o.disk)
	o.run(2 * o.chain.SlotLength)
	return o
}

func TestASparesWrongClockCostsNoSlot(t *testing.T) {
	known.Bug(t, "M68", `slot 652 has begun`)
	expect(t, "slot 652 has begun", besideASpare(t, 0).begun(652), true)
}

// The same readings, and now the spare alone is right. What is signed an hour early would be signed again after a restore.
func TestASparesClockMayBeTheOnlyRightOne(t *testing.T) {
	spareWrong, spareRight := besideASpare(t, 0), besideASpare(t, time.Hour)
	expect(t, "our own clocks", spareRight.instant(), spareWrong.instant())
	for i, n := range spareRight.nodes {
		expect(t, "a reading", *n.last, *spareWrong.nodes[i].last)
	}
	expect(t, "slot 652 has begun", spareRight.begun(652), false)
}
