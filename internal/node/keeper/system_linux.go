package keeper

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func diesWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// newMemory returns a file that has no name, and ends with the last process that has it.
func newMemory() (*os.File, error) {
	fd, err := unix.MemfdCreate("splitkey-stamp", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), "the keeper's memory"), nil
}

// alarm is a timer of the kernel's, which a worker can put off without waking the keeper.
type alarm struct {
	fd   int
	file *os.File
	rang [8]byte
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return alarmOf(fd), nil
}

func alarmOf(fd int) *alarm {
	return &alarm{fd: fd, file: os.NewFile(uintptr(fd), "the keeper's alarm")}
}

// set cannot fail on a timer. If it did, the keeper would take its long sleep for a stall, and forget the stamp.
func (a *alarm) set(after time.Duration) {
	first := unix.NsecToTimespec(max(int64(after), 1)) // zero would turn it off
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: first, Interval: unix.NsecToTimespec(int64(Tick))}, nil)
}

func (a *alarm) wait() error {
	_, err := a.file.Read(a.rang[:])
	return err
}
