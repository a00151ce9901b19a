package monotonic

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now returns the time since some fixed moment.
// The call goes past Go's scheduler. Any other, even one into C, would wake the runtime's monitor thread.
func Now() time.Duration {
	var t unix.Timespec
	// It fails only for a clock that does not exist.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
