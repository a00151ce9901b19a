package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// This file has what the devnet does about an operator's two processes: the keeper that the host starts, and its worker.

const (
	keeperPIDFile = "keeper-pid"
	// workerPause is how often a keeper's folder is looked at, until it names the new worker.
	workerPause = 10 * time.Millisecond
	// crashPause is how often a worker that serves is looked for.
	crashPause = time.Second
)

// killsWorkerOf reports whether the scenario kills an operator's worker and spares its keeper.
func (s *setup) killsWorkerOf(id uint32) bool {
	spares := func(f scenario.Fault) bool { return f.Operator == id && f.Do == scenario.Kill && f.Only != "" }
	return len(s.Plan.Faults.Where(spares)) > 0
}

// Operator runs the operator whose folder is dir as `splitkey run` does, but with the seams that a host describes on input.
// Each worker takes one briefing from that input. So a killed worker is replaced only once the scenario's event ends.
func Operator(ctx context.Context, dir string, input io.Reader, log io.Writer) error {
	if keeper.IsWorker() {
		return work(ctx, dir, input, log)
	}
	briefings := json.NewDecoder(input)
	return keeper.Run(keeper.Config{
		RunDir: filepath.Join(dir, operator.RunDir),
		Log:    slog.New(slog.NewTextHandler(log, nil)),
		Input: func() (io.Reader, error) {
			var next json.RawMessage
			if err := briefings.Decode(&next); err != nil {
				return nil, fmt.Errorf("only a devnet's host can start a worker, with a timetable on this command's input: %w", err)
			}
			return bytes.NewReader(next), nil
		},
	})
}

// startWorker lets a keeper that waits for its briefing start a worker.
func (m *member) startWorker(p *process, syncedCopy faults.SyncedCopy) error {
	if p.briefings == nil {
		return nil
	}
	text, err := json.Marshal(m.host.briefing(m.id, syncedCopy))
	if err != nil {
		return err
	}
	go func() { // a pipe may be too short for it
		_, _ = p.briefings.Write(text) // a keeper that has died is a crash
		if syncedCopy == "" {
			_ = p.briefings.Close() // nobody follows a twin's worker, so its keeper must end with it
		}
	}()
	return nil
}

// followWorker publishes the ids of an operator's processes once its keeper has started a worker, and then its URL.
// It counts the end of that worker as a crash unless we have caused it, since the keeper would hide that.
// last is the worker before, if a person has restarted that one.
func (m *member) followWorker(p *process, start, last int) {
	isCurrent := func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.current == p && m.starts == start && !p.endedByUs.Load()
	}
	goesOn := func(pause time.Duration) bool {
		select {
		case <-p.Exited():
			return false
		case <-time.After(pause):
			return isCurrent()
		}
	}
	logPath := m.host.path(logsDir, fmt.Sprint(m.id, ".log"))
	var pid int
	for ; pid == 0 || pid == last || pid == p.PID() && last != 0; pid = m.findWorker(p) {
		if !goesOn(workerPause) {
			return
		}
	}
	if pid != p.PID() {
		m.host.check(m.host.group.Adopt(p.Process, pid))
	}
	m.mu.Lock()
	if m.pauses > 0 {
		m.applyPauses()
	}
	m.mu.Unlock()
	m.host.check(errors.Join(
		faults.Swap(filepath.Join(m.dir(), keeperPIDFile), fmt.Appendln(nil, p.PID())),
		faults.Swap(filepath.Join(m.dir(), pidFile), fmt.Appendln(nil, pid)),
	))
	for pause := pollInterval; goesOn(pause); {
		if pause == pollInterval && m.publishURL() {
			pause = crashPause
		}
		if pid == p.PID() || p.HasChild() {
			continue
		}
		log, _ := os.ReadFile(logPath)
		restarts := int64(bytes.Count(log, []byte(operator.RestartLine)) + bytes.Count(log, []byte(operator.OvertakenLine)) +
			bytes.Count(log, []byte(operator.StuckLine)))
		if m.restarts.Swap(restarts) < restarts {
			m.host.check(m.startWorker(p, m.syncedCopy()))
			go m.followWorker(p, start, pid)
		} else if goesOn(pollInterval) { // a keeper that ends too is a crash of its own
			m.host.noteCrash(fmt.Sprint(m.id), "its worker died", logPath)
		}
		return
	}
}

// findWorker returns the id of a keeper's worker, or 0 if it has none yet. An earlier release is its own worker.
func (m *member) findWorker(p *process) int {
	_, notServing := os.Stat(filepath.Join(m.dir(), operator.StatusFile))
	pid := workerIn(m.dir())
	if pid == 0 && notServing == nil && p.briefings == nil {
		return p.PID()
	}
	return pid
}

// workerIn returns the id of the worker that an operator's folder names, or 0.
func workerIn(dir string) int {
	text, _ := os.ReadFile(workerPIDPath(dir))
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
	return pid
}

func workerPIDPath(dir string) string { return filepath.Join(dir, operator.RunDir, keeper.PIDFile) }

// awaitWorkersEnd returns once a keeper that was spared has no worker. It kills one that had not been found in time.
func (m *member) awaitWorkersEnd(p *process, found bool) error {
	for began := time.Now(); ; {
		pid := m.findWorker(p)
		if pid == 0 && (found || time.Since(began) > stopGrace) { // the worker may have crashed before
			return nil
		}
		if !found && pid != 0 {
			found = true
			if err := m.host.group.Adopt(p.Process, pid); err != nil {
				return err
			}
			p.SignalChild(syscall.SIGKILL)
		}
		m.mu.Lock()
		keeperPaused := m.keeperPauses > 0
		m.mu.Unlock()
		if keeperPaused && found {
			return nil // it learns of the death once it goes on
		}
		select {
		case <-p.Exited():
			return nil
		case <-time.After(workerPause):
		}
	}
}

// applyPauses stops or continues each of the operator's processes. The caller holds the member's lock.
func (m *member) applyPauses() {
	signal := map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}
	for _, p := range []*process{m.current, m.spared} {
		if p != nil {
			p.Signal(signal[m.keeperPauses > 0])
			p.SignalChild(signal[m.pauses > 0])
		}
	}
}
