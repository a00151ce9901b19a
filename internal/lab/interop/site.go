package interop

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

// A site is a run's folder, ports and processes. Programs run in that folder, and log to logs/ in it.
type site struct {
	dir   string
	out   io.Writer
	group *machine.Group
	ports *machine.Ports
	fail  func(error) // ends the run
}

func newSite(o Options, fail func(error)) (*site, error) {
	var missing []string
	for _, program := range []string{"beacon-chain", "validator", "prysmctl", "geth"} {
		if _, err := exec.LookPath(program); err != nil {
			missing = append(missing, program)
		}
	}
	if missing != nil {
		return nil, fmt.Errorf("not on PATH: %s; install Prysm v7.1 or later (beacon-chain, validator, prysmctl) and geth v1.17 or later", strings.Join(missing, ", "))
	}
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(dir); err == nil {
		return nil, fmt.Errorf("%s exists: remove it, or choose another --out", o.Dir)
	}
	s := &site{dir: dir, out: o.Out, fail: fail}
	if err := os.MkdirAll(s.path("logs"), 0o700); err != nil {
		return nil, err
	}
	if s.ports, err = machine.ReservePorts(70); err != nil {
		return nil, err
	}
	if s.group, err = machine.NewGroup(); err != nil {
		s.ports.Close()
		return nil, err
	}
	return s, nil
}

func (s *site) close() {
	s.group.Close()
	s.ports.Close()
}

func (s *site) say(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

func (s *site) path(parts ...string) string { return filepath.Join(s.dir, filepath.Join(parts...)) }

func (s *site) write(name string, contents []byte) error {
	if err := os.MkdirAll(filepath.Dir(s.path(name)), 0o700); err != nil {
		return err
	}
	return os.WriteFile(s.path(name), contents, 0o600)
}

func (s *site) writeJSON(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.write(name, text)
}

const loopback = "127.0.0.1"

// A port is one on loopback.
type port string

func (p port) address() string { return loopback + ":" + string(p) }

func (p port) url() string { return "http://" + p.address() }

func (s *site) nextPort() port {
	address := s.ports.Addresses[0]
	s.ports.Addresses = s.ports.Addresses[1:]
	return port(strings.TrimPrefix(address, loopback+":"))
}

// command prepares a program, and notes its command line in the log of that name.
func (s *site) command(ctx context.Context, name, program string, args []string) (*exec.Cmd, *os.File, error) {
	log, err := os.OpenFile(s.path("logs", name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, err
	}
	fmt.Fprintln(log, "$", filepath.Base(program), strings.Join(args, " "))
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, log, log
	cmd.Env = append(os.Environ(), "HOME="+s.dir) // Prysm leaves files there
	return cmd, log, nil
}

// run runs a program to its end.
func (s *site) run(ctx context.Context, name, program string, args ...string) error {
	_, err := s.output(ctx, name, program, args...)
	return err
}

// output is run, and returns what the program has printed.
func (s *site) output(ctx context.Context, name, program string, args ...string) (string, error) {
	cmd, log, err := s.command(ctx, name, program, args)
	if err != nil {
		return "", err
	}
	defer func() { _ = log.Close() }()
	var output bytes.Buffer
	both := io.MultiWriter(log, &output)
	cmd.Stdout, cmd.Stderr = both, both
	if err := cmd.Run(); err != nil {
		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		return "", fmt.Errorf("%s: %w: %s (see %s)", filepath.Base(program), err, lines[len(lines)-1], log.Name())
	}
	return output.String(), nil
}

// A service is a program that must run until it is stopped.
type service struct {
	process *machine.Process
	stopped atomic.Bool
}

func (s *site) start(name, program string, args ...string) (*service, error) {
	cmd, log, err := s.command(context.Background(), name, program, args)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	process, err := s.group.Start(cmd, machine.Nobody)
	if err != nil {
		return nil, err
	}
	started := &service{process: process}
	go func() {
		if <-process.Exited(); !started.stopped.Load() {
			s.fail(fmt.Errorf("%s stopped by itself (%v); see %s", name, process.State(), log.Name()))
		}
	}()
	return started, nil
}

// stop sends a signal and waits for the end, which it forces after a while.
func (s *service) stop(signal syscall.Signal) {
	s.stopped.Store(true)
	s.process.Signal(signal)
	const patience = time.Minute // an operator may wait four slots for its moment
	defer time.AfterFunc(patience, func() { s.process.Signal(syscall.SIGKILL) }).Stop()
	<-s.process.Exited()
}

// await tries until there is no error, or returns the last one at the deadline.
func await(ctx context.Context, deadline time.Time, what string, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || machine.SleepUntil(ctx, time.Now().Add(200*time.Millisecond)) != nil {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
	}
}
