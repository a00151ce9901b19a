package operator

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// TestMain lets the test binary play a program that relaxes its timers.
func TestMain(m *testing.M) {
	if os.Getenv("OPERATOR_TEST_RELAX") == "" {
		os.Exit(m.Run())
	}
	fmt.Print("start ")
	RelaxTimers()
	fmt.Print(relaxed(), os.Args[1:])
}

func TestRelaxTimersStartsAfreshOnceAndOnlyOnOneThread(t *testing.T) {
	if relaxed() {
		t.Skip("skipped: the timers were relaxed from outside")
	}
	for threads, want := range map[string]string{"1": "start start true [run]", "2": "start false [run]"} {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "run")
		cmd.Env = append(os.Environ(), "OPERATOR_TEST_RELAX=1", "GOMAXPROCS="+threads)
		if got, err := cmd.Output(); err != nil || string(got) != want {
			t.Errorf("on %s threads: got %q, %v; want %q", threads, got, err, want)
		}
	}
}
