package e2e

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// runIntoPipe starts operator 1 afresh, with its standard error on a pipe that only the test can read.
func (s *stage) runIntoPipe() (*os.File, *monitor.Client) {
	s.kill("1")
	pipe, stderr, err := os.Pipe()
	s.ok(err)
	s.Cleanup(func() { _ = pipe.Close() })
	cmd := exec.Command("nice", filepath.Join(bin, "splitkey"), "run", "--dir", s.path("1"))
	cmd.Stderr, cmd.Env = stderr, append(os.Environ(), "GOMAXPROCS=1")
	s.running["1"] = must(s.group.Start(cmd, machine.Nobody))
	s.ok(stderr.Close())
	s.revive()
	client := must(monitor.Find(s.path("1", operator.StatusFile)))
	s.eventually("operator 1 has placed its start, before which it refuses a vouch", func() bool {
		status, err := client.Status(s.Context())
		return err == nil && status.Placed
	})
	return pipe, client
}

// makeEngineWarn has the engine log a warning so many times. A vouch is answered only once the engine has taken it.
func (s *stage) makeEngineWarn(client *monitor.Client, times int) {
	s.Helper()
	for i := range times {
		ctx, cancel := context.WithTimeout(s.Context(), 30*time.Second)
		err := client.Vouch(ctx)
		if cancel(); err != nil {
			s.Fatalf("the engine stopped after %d warnings: %v", i, err)
		}
	}
}

func (s *stage) stopGracefully(name string) {
	s.Helper()
	s.running[name].Signal(syscall.SIGTERM)
	select {
	case <-s.running[name].Exited():
	case <-time.After(time.Minute):
		s.Fatal("the operator does not exit")
	}
	if state := s.running[name].State(); !state.Success() {
		s.Fatalf("the operator ended with %v", state)
	}
}

func TestOperatorGoesOnWhenNobodyReadsItsLog(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	const overflow = 4000 // warnings, which fill the pipe and the operator's buffer
	s := newStage(t, "")

	pipe, client := s.runIntoPipe()
	s.makeEngineWarn(client, overflow)
	response, err := http.Get(client.URL() + "/metrics")
	s.ok(err)
	metrics := must(io.ReadAll(response.Body))
	s.ok(response.Body.Close())
	if !regexp.MustCompile(`\nsplitkey_log_lines_dropped_total [1-9]`).Match(metrics) {
		t.Error("the metrics show no dropped lines")
	}
	drained := make(chan string)
	go func() { drained <- string(must(io.ReadAll(pipe))) }()
	s.stopGracefully("1")
	if log := <-drained; !strings.Contains(log, "lines of this log were dropped") || !strings.Contains(log, "msg=stopped") {
		t.Errorf("the log does not tell of its gap, or lacks its last line. It ends with:\n%s", log[max(0, len(log)-500):])
	}

	_, client = s.runIntoPipe()
	s.makeEngineWarn(client, overflow/4)
	s.stopGracefully("1") // with the pipe full

	pipe, client = s.runIntoPipe()
	s.ok(pipe.Close()) // as when a log collector dies
	s.makeEngineWarn(client, 10)
	s.stopGracefully("1")
}
