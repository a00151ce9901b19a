package operator

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake us from a timed sleep. Frames, the beacon node and the disk wake us at once.
const timerSlack = int(10 * time.Millisecond)

// RelaxTimers starts the program afresh, in the same process, with timers that may run late. Call it before
// anything is opened. If it returns, there was no need or no way, and all works as before.
//
// While we work, Go's monitor thread wakes every 20 µs and moves us to another thread during each signature:
// a sixth of all our CPU. Timer slack slows it down, but a thread can set only its own, and the monitor starts before main.
func RelaxTimers() {
	if runtime.GOMAXPROCS(0) > 1 {
		return // the scheduler then takes short sleeps of its own, with work waiting
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err != nil || relaxed() {
		return
	}
	// A real-time thread is told yes and left as it was, and would start afresh for ever.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && relaxed() {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

func relaxed() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && slack >= timerSlack
}
