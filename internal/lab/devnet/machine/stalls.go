package machine

import (
	"context"
	"fmt"
	"time"
)

const (
	pulse = 50 * time.Millisecond
	// The watcher runs ahead of the operators only where the system allows that, so a short wait may be mere load.
	leastStandstill = 500 * time.Millisecond
	leastClockStep  = 50 * time.Millisecond
)

// WatchForStalls reports each time that the machine stands still or has its clock stepped, until ctx ends.
// It needs a goroutine of its own, as Hurry does.
func WatchForStalls(ctx context.Context, report func(what string, from, to time.Time)) {
	Hurry()
	for ctx.Err() == nil {
		before := time.Now()
		_ = SleepUntil(ctx, before.Add(pulse))
		now := time.Now()
		if what := stall(now.Sub(before), now.Round(0).Sub(before)); what != "" {
			report(what, before, now)
		}
	}
}

// stall says what went wrong in a pulse that took this long by the steady clock and by the wall clock.
func stall(steady, wall time.Duration) string {
	if step := wall - steady; step.Abs() >= leastClockStep {
		return fmt.Sprintf("had its clock stepped by %+d ms", step.Milliseconds())
	}
	if late := steady - pulse; late >= leastStandstill {
		return fmt.Sprintf("stood still for %d ms", late.Milliseconds())
	}
	return ""
}
