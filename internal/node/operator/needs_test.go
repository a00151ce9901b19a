package operator

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestARushIsASlotsFirstPartAndAllOfAStartUntilItSigns(t *testing.T) {
	const ms, long = time.Millisecond, time.Hour
	chain := &duty.Chain{Genesis: time.Unix(1_800_000_000, 0), SlotLength: 12000 * ms}
	for _, c := range []struct{ length, inSlot, sinceStart, want time.Duration }{
		{4000 * ms, 0, long, 4000 * ms},
		{4000 * ms, 3000 * ms, long, 1000 * ms},
		{4000 * ms, 4000 * ms, long, 0},
		{4000 * ms, 11400 * ms, long, 0},
		{4000 * ms, 11600 * ms, long, 4400 * ms},
		{time.Minute, 5000 * ms, long, 0}, // no setting leaves the other dials without time
		{4000 * ms, 6000 * ms, 1000 * ms, 10000 * ms},
		{4000 * ms, 11900 * ms, 1000 * ms, 4100 * ms},
		{4000 * ms, 5000 * ms, 6000 * ms, 0},
		{4000 * ms, -2 * long, 0, 0}, // before genesis
	} {
		if got := rushLeft(chain, c.length, chain.Start(500).Add(c.inSlot), c.sinceStart); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
