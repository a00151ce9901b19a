package wallclock

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Watch calls set each time that the wall clock is set, which includes the end of a suspension of the machine.
// It also calls set as it begins to watch. It returns once ctx has ended, or with the reason why it can watch no more.
func Watch(ctx context.Context, set func()) error {
	for {
		timer, err := openTimer()
		if err != nil {
			return err
		}
		set() // only now, so that no step falls between two timers
		stop := context.AfterFunc(ctx, func() { _ = timer.Close() })
		_, err = timer.Read(make([]byte, 8))
		stop()
		_ = timer.Close() // nothing was written
		switch {
		case ctx.Err() != nil:
			return nil
		case !errors.Is(err, unix.ECANCELED):
			return cmp.Or(err, errors.New("the wall clock's timer has expired"))
		}
	}
}

// openTimer returns a timer that never expires, and that the kernel cancels whenever the clock is set.
func openTimer() (*os.File, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	never := unix.ItimerSpec{Value: unix.NsecToTimespec(math.MaxInt64)}
	if err := unix.TimerfdSettime(fd, unix.TFD_TIMER_ABSTIME|unix.TFD_TIMER_CANCEL_ON_SET, &never, nil); err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_settime", err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "the wall clock's timer"), nil
}
