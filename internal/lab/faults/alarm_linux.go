package faults

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// systemAlarm wakes the process once for a delayed frame, as a real network does. A timer of Go's wakes it twice, and
// its monitor thread too. Like such a timer, the alarm rings up to a millisecond late, and never early.
type systemAlarm struct {
	raw     syscall.RawConn
	after   unix.ItimerSpec
	rings   uint64
	setTime func(timer uintptr)
	hasRung func(timer uintptr) bool
}

func newSystemAlarm(closed <-chan struct{}) alarm {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newTimerAlarm(closed)
	}
	file := os.NewFile(uintptr(timer), "the timer of the network's delays")
	go func() {
		<-closed
		_ = file.Close() // nothing was written
	}()
	a := new(systemAlarm)
	a.raw, _ = file.SyscallConn() // fails only for no file
	a.setTime = func(timer uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, timer, 0, uintptr(unsafe.Pointer(&a.after)), 0, 0, 0)
	}
	a.hasRung = func(timer uintptr) bool {
		_, _, failure := unix.RawSyscall(unix.SYS_READ, timer, uintptr(unsafe.Pointer(&a.rings)), unsafe.Sizeof(a.rings))
		return failure != unix.EAGAIN
	}
	return a
}

func (a *systemAlarm) set(at time.Time) {
	at = at.Add(time.Millisecond - time.Duration(at.UnixNano())%time.Millisecond)
	a.after.Value = unix.NsecToTimespec(int64(max(time.Until(at), 1)))
	_ = a.raw.Control(a.setTime) // fails only once the links are closed
}

func (a *systemAlarm) await() { _ = a.raw.Read(a.hasRung) }
