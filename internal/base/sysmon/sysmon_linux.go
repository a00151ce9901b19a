package sysmon

/*
#include <errno.h>
#include <signal.h>
#include <sys/prctl.h>

static const unsigned long slack_ns = 10 * 1000 * 1000;

static void take_slack(int signal) {
	int interrupted = errno;
	prctl(PR_SET_TIMERSLACK, slack_ns, 0, 0, 0);
	errno = interrupted;
}

// slack_signal returns a signal that gives the slack to the thread that receives it, or 0.
static int slack_signal(void) {
	struct sigaction action = {.sa_handler = take_slack, .sa_flags = SA_ONSTACK | SA_RESTART};
	sigfillset(&action.sa_mask);
	return sigaction(SIGRTMAX, &action, 0) == 0 ? SIGRTMAX : 0;
}
*/
import "C"

import (
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// spareThreads is enough for an ordinary operator's loop, its fsync and its signatures.
const spareThreads = 4

// Slow gives the monitor 10 ms of timer slack. If there is no way to, all works as before.
//
// A thread without privileges can set only its own slack, and the monitor runs none of our code.
// So we send it a signal, whose handler does that.
func Slow() {
	monitor, found := monitorThread()
	signal := C.slack_signal()
	if !found || signal == 0 {
		return
	}
	startSpareThreads()
	_ = unix.Tgkill(os.Getpid(), monitor, unix.Signal(signal))
}

// monitorThread returns the process's second thread: the runtime starts the monitor before any other.
func monitorThread() (id int, found bool) {
	folder, err := os.Open("/proc/self/task")
	if err != nil {
		return 0, false
	}
	defer func() { _ = folder.Close() }()
	oldestFirst, err := folder.Readdirnames(2)
	if err != nil || len(oldestFirst) < 2 {
		return 0, false
	}
	id, err = strconv.Atoi(oldestFirst[1])
	return id, err == nil
}

// startSpareThreads leaves some threads idle. The monitor starts a thread whenever it needs one and none is idle.
// That thread would inherit the slack, and could ring our timers late.
func startSpareThreads() {
	var locked, ended sync.WaitGroup
	locked.Add(spareThreads)
	for range spareThreads {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	ended.Wait()
}
