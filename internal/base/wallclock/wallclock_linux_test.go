package wallclock

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func mustOpenTimer(t *testing.T) *os.File {
	t.Helper()
	timer, err := openTimer()
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOSYS) {
		t.Skipf("this kernel does not say when its clock is set: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = timer.Close() })
	return timer
}

func TestTheKernelCancelsTheTimerWhenTheClockIsSet(t *testing.T) {
	info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", mustOpenTimer(t).Fd()))
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"clockid: 0\n", "ticks: 0\n", "settime flags: 03\n"} {
		if !strings.Contains(string(info), want) {
			t.Errorf("the kernel does not say %q of the timer:\n%s", want, info)
		}
	}
}

func TestAWatchEndsWithItsContext(t *testing.T) {
	tier.RealTime(t)
	mustOpenTimer(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := Watch(ctx, func() { time.AfterFunc(time.Millisecond, cancel) }); err != nil || ctx.Err() == nil {
		t.Errorf("the watch ended by itself: %v", err)
	}
}

// This moves the clock of the whole machine, so it is for a virtual machine of its own.
func TestEachStepOfTheRealClockIsReported(t *testing.T) {
	tier.RealTime(t)
	if os.Getenv("SPLITKEY_MAY_SET_CLOCK") == "" {
		t.Skip("set SPLITKEY_MAY_SET_CLOCK=1 to let this test move the machine's clock")
	}
	reports := make(chan struct{})
	go func() { _ = Watch(t.Context(), func() { reports <- struct{}{} }) }()
	<-reports
	for _, step := range []time.Duration{8 * time.Second, -time.Hour, time.Hour, -8 * time.Second} {
		select {
		case <-reports:
			t.Error("a step was reported, and there was none")
		case <-time.After(time.Second):
		}
		to := unix.NsecToTimespec(time.Now().Add(step).UnixNano())
		if err := unix.ClockSettime(unix.CLOCK_REALTIME, &to); err != nil {
			t.Fatal(err)
		}
		select {
		case <-reports:
		case <-time.After(10 * time.Second):
			t.Errorf("a step of %v was not reported", step)
		}
	}
}
