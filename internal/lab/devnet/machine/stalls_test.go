package machine

import (
	"testing"
	"time"
)

func TestStandstillsAndClockStepsAreToldFromAnOrdinaryHeartbeat(t *testing.T) {
	for _, c := range []struct {
		steady, wall time.Duration // in milliseconds
		want         string
	}{
		{120, 121, ""},
		{2050, 2050, "stood still for 2000 ms"},
		{50, 3050, "had its clock stepped by +3000 ms"},
		{50, -250, "had its clock stepped by -300 ms"},
	} {
		if got := stall(c.steady*time.Millisecond, c.wall*time.Millisecond); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
