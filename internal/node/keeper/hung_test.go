package keeper_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestASecondSignalEndsAHungWorker(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	f := startKeeper(t, t.TempDir())
	f.signal(f.nextWorker(), syscall.SIGSTOP)
	f.signal(f.Process.Pid, syscall.SIGTERM)
	f.signal(f.Process.Pid, syscall.SIGINT)
	f.endsWith(128 + int(syscall.SIGKILL))
}

func TestOneSignalEndsAHungWorkerInTheEnd(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	f := startKeeper(t, t.TempDir())
	f.signal(f.nextWorker(), syscall.SIGSTOP)
	f.signal(f.Process.Pid, syscall.SIGTERM)
	f.endsWith(128 + int(syscall.SIGKILL))
}

func TestNoRestartBeginsBesideAPausedKeeper(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	f := startKeeper(t, t.TempDir())
	f.nextWorker()
	f.signal(f.Process.Pid, syscall.SIGSTOP)
	if _, err := syscall.Wait4(f.Process.Pid, nil, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	f.asks("check", fmt.Sprintf("the keeper does not answer, and would start no worker: if it is paused, run `kill -CONT %d`", f.Process.Pid))
}
