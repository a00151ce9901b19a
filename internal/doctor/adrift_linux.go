package doctor

import "golang.org/x/sys/unix"

// adrift reports whether the clock is known to be left to itself.
func adrift() bool {
	state, err := unix.Adjtimex(new(unix.Timex)) // with no mode set, it only reads
	return err == nil && state == unix.TIME_ERROR
}
