// Package monotonic reads the clock that no time service sets or slews. Go's own monotonic clock can be made to run a twelfth fast.
package monotonic

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now returns the time since some fixed moment.
func Now() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t) // fails only for a clock that does not exist
	return time.Duration(t.Nano())
}
