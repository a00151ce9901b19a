package sysmon

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The monitor is the one thread that wakes again and again while a goroutine only computes.
func TestTheSecondThreadIsTheMonitor(t *testing.T) {
	tier.RealTime(t)
	monitor, found := monitorThread()
	if !found {
		t.Fatal("found no second thread")
	}
	wakeUps := func() (count int) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/status", monitor))
		if err != nil {
			t.Fatal(err)
		}
		_, rest, _ := strings.Cut(string(status), "\nvoluntary_ctxt_switches:")
		if _, err := fmt.Sscan(rest, &count); err != nil {
			t.Fatal(err)
		}
		return count
	}
	before := wakeUps()
	for giveUp := time.Now().Add(10 * time.Second); wakeUps() < before+20; {
		if time.Now().After(giveUp) {
			t.Fatalf("thread %d woke only %d times", monitor, wakeUps()-before)
		}
	}
}

func TestOnlyTheMonitorGetsTheSlack(t *testing.T) {
	tier.RealTime(t)
	monitor, _ := monitorThread()
	isSlow := func(thread string) bool {
		slack, err := os.ReadFile("/proc/" + thread + "/timerslack_ns")
		if err != nil {
			t.Skip("skipped: to read another thread's slack takes CAP_SYS_NICE")
		}
		return string(slack) == "10000000\n"
	}
	Slow()
	for giveUp := time.Now().Add(10 * time.Second); !isSlow(fmt.Sprint(monitor)); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the monitor has no slack")
		}
	}
	threads, _ := filepath.Glob("/proc/self/task/*")
	for _, path := range threads {
		if thread := filepath.Base(path); thread != fmt.Sprint(monitor) && isSlow(thread) {
			t.Errorf("thread %s has the slack too", thread)
		}
	}
}
