package doctor

import "golang.org/x/sys/unix"

// clockUnsynchronised reports whether the clock is known to be kept by no time service.
func clockUnsynchronised() bool {
	state, err := unix.Adjtimex(new(unix.Timex)) // with no mode set, it only reads
	return err == nil && state == unix.TIME_ERROR
}
