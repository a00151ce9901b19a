//go:build !linux

package monotonic

/*
#include <stdint.h>
#include <time.h>

static int64_t raw_ns(void) {
	struct timespec t = {0};
	clock_gettime(CLOCK_MONOTONIC_RAW, &t); // fails only for a clock that does not exist
	return (int64_t)t.tv_sec * 1000000000 + t.tv_nsec;
}
*/
import "C"

import "time"

// Now returns the time since some fixed moment.
func Now() time.Duration { return time.Duration(C.raw_ns()) }
