package keeper

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// PIDFile has the process id of the worker while there is one. It lies in Config.RunDir.
const PIDFile = "worker.pid"

const (
	// A worker that has lived for settledAfter is replaced at once. Otherwise the pause doubles, up to longestPause.
	settledAfter  = 10 * time.Second
	shortestPause = 100 * time.Millisecond
	longestPause  = 5 * time.Second
	// A worker that should stop is killed once it has been silent for silentStop, or urgentStop after a second signal.
	silentStop = 15 * time.Second
	urgentStop = 4 * time.Second
	// memoryLimit has the keeper collect garbage, which it never does by the clock: that would be most of its CPU time.
	memoryLimit = 16 << 20
)

// Config is what a keeper runs. Each worker gets this process's own arguments.
type Config struct {
	RunDir string // the folder whose lock says that the operator runs
	Log    *slog.Logger
	// Password returns the vault's password, given the file that the settings name. Once it has succeeded it must return
	// the same again, since a terminal or a pipe can be asked only once. It may be nil if no worker asks.
	Password func(configured string) (vault.Password, error)
	// Input, if set, returns the standard input of the next worker, and may make it wait. The lab uses that.
	Input func() (io.Reader, error)
}

// ExitError says that the keeper should end with a worker's exit code. The worker has said why.
type ExitError struct{ Code int }

func (e ExitError) Error() string { return fmt.Sprint("the worker ended with code ", e.Code) }

type keeper struct {
	Config
	program string
	lock    *os.File
	memory  *os.File
	alarm   *alarm
	watch   *Watch
	signals chan os.Signal
	asking  sync.Mutex // for the password

	stopping bool
	served   bool // some worker has opened the folder
}

// Run makes this process a keeper. It returns once a worker has stopped, or has failed in a way that no other would fix.
// A worker dies with the thread that has started it, so no goroutine of this process may end while locked to its thread.
func Run(cfg Config) error {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(memoryLimit)

	k := &keeper{Config: cfg, signals: make(chan os.Signal, 4)}
	signal.Notify(k.signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	if err := k.open(); err != nil {
		return err
	}
	defer func() { _ = k.lock.Close() }() // nothing was written
	go func() {
		for k.alarm.wait() == nil {
			k.watch.Look()
		}
	}()
	return k.keep()
}

func (k *keeper) open() (err error) {
	if k.program, err = findProgram(); err != nil {
		return fmt.Errorf("this program cannot find its own file, to run the operator from: %w", err)
	}
	if k.lock, err = awaitLock(k.RunDir); err != nil {
		return err
	}
	if k.memory, err = newMemory(); err != nil {
		return err
	}
	if err := k.memory.Truncate(pageSize); err != nil {
		return err
	}
	page, err := mapPage(k.memory)
	if err != nil {
		return err
	}
	if k.alarm, err = newAlarm(); err != nil {
		return err
	}
	k.watch = NewWatch(page, systemClocks())
	k.alarm.set(Tick)
	return nil
}

// awaitLock waits a little for the lock, since the worker of a keeper that was killed ends a moment after it.
func awaitLock(dir string) (*os.File, error) {
	for began := time.Now(); ; {
		lock, err := disk.LockFile(dir)
		if !errors.Is(err, disk.ErrLocked) || time.Since(began) > 2*time.Second {
			return lock, err
		}
	}
}

// findProgram prefers the path by which we were called, since an upgrade may point a symbolic link on it elsewhere.
func findProgram() (string, error) {
	running, err := os.Executable() // which needs /proc
	called, callErr := exec.LookPath(os.Args[0])
	if callErr != nil || err == nil && !sameFile(called, running) {
		return running, err
	}
	return filepath.Abs(called)
}

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}

// keep runs one worker after another.
func (k *keeper) keep() error {
	var pause time.Duration
	for {
		input, err := k.awaitTurn(pause)
		if err != nil || k.stopping {
			return err
		}
		if !disk.IsLockOf(k.RunDir, k.lock) {
			return fmt.Errorf("%s was removed or replaced, so the keeper can no longer keep other processes out of the folder: "+
				"start the operator again", k.RunDir)
		}
		began := time.Now()
		code, served, err := k.runWorker(input)
		k.served = k.served || served
		pause = min(max(2*pause, shortestPause), longestPause)
		switch {
		case err != nil && !k.served:
			return err
		case err != nil:
			k.Log.Error("the keeper cannot start a worker, and tries again", "error", err, "in", pause)
		case code == 0, code == exitToRestart && k.stopping:
			return nil
		case code == exitToRestart:
			pause = 0
		case k.stopping, !k.served, code == 1 && served:
			return ExitError{code}
		default:
			if time.Since(began) > settledAfter {
				pause = 0
			}
			k.Log.Error("the worker has died, and the keeper starts another", "code", code, "in", pause)
		}
	}
}

// awaitTurn returns the next worker's input once that worker may start, or as soon as we are stopping.
func (k *keeper) awaitTurn(pause time.Duration) (io.Reader, error) {
	type turn struct {
		input io.Reader
		err   error
	}
	turns := make(chan turn, 1)
	time.AfterFunc(pause, func() {
		next := turn{input: os.Stdin}
		if k.Input != nil {
			next.input, next.err = k.Input()
		}
		turns <- next
	})
	for !k.stopping {
		select {
		case next := <-turns:
			return next.input, next.err
		case received := <-k.signals:
			k.stopping = received != syscall.SIGHUP // the next worker reads the settings anyway
		}
	}
	return nil, nil
}

// runWorker returns a worker's exit code, as a shell would give it, and whether the worker had opened the folder.
func (k *keeper) runWorker(input io.Reader) (code int, served bool, _ error) {
	ours, theirs, err := newLine()
	if err != nil {
		return 0, false, err
	}
	defer func() { _ = ours.conn.Close() }() // its other end is gone
	cmd := &exec.Cmd{
		Path: k.program, Args: os.Args,
		Env:   append(os.Environ(), protocolVariable+"="+Protocol, programVariable+"="+k.program),
		Stdin: input, Stdout: os.Stdout, Stderr: os.Stderr,
		ExtraFiles:  []*os.File{theirs, k.memory, k.alarm.file, k.lock},
		SysProcAttr: diesWithParent(),
	}
	err = cmd.Start()
	_ = theirs.Close() // the worker has its own
	if err != nil {
		return 0, false, err
	}

	var noting sync.WaitGroup
	pidFile := filepath.Join(k.RunDir, PIDFile)
	noting.Go(func() { _ = os.WriteFile(pidFile, fmt.Appendln(nil, cmd.Process.Pid), 0o600) }) // only people read it
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		served = k.answer(ours) // until the worker ends, so that no thread has to wait for that
		_ = cmd.Wait()          // its state says how it ended
		k.watch.TakeOver()
		k.alarm.set(Tick)
		noting.Wait()
		_ = os.Remove(pidFile)
	}()
	debug.FreeOSMemory()
	if !k.passSignals(ours, ended) {
		k.Log.Error("the worker does not stop, so the keeper kills it")
		_ = cmd.Process.Kill() // it may just have ended
		<-ended
	}
	if status, known := cmd.ProcessState.Sys().(syscall.WaitStatus); known && status.Signaled() {
		return 128 + int(status.Signal()), served, nil
	}
	return cmd.ProcessState.ExitCode(), served, nil
}

// passSignals sends each signal as an order. A terminal and systemd signal both processes, and a worker that got the
// keeper's as a signal too would take it for a second one. It gives up on a worker that should stop, and hangs.
func (k *keeper) passSignals(to *line, ended <-chan struct{}) (hasEnded bool) {
	var review, giveUp <-chan time.Time
	for {
		select {
		case <-ended:
			return true
		case <-giveUp:
			return false
		case <-review:
			if monotonic.Now()-k.watch.page.heardUntil() > silentStop {
				return false
			}
			review = time.After(Tick)
		case received := <-k.signals:
			order := orderStop
			switch {
			case received == syscall.SIGHUP:
				order = orderReload
			case !k.stopping:
				k.stopping, review = true, time.After(silentStop)
			case giveUp == nil:
				giveUp = time.After(urgentStop)
			}
			go to.send(message{Kind: order}) // the line of a hung worker fills up in the end
		}
	}
}

func (k *keeper) answer(l *line) (served bool) {
	for m := range l.receive {
		switch m.Kind {
		case askLook:
			m.Era = k.watch.Look()
			l.send(m)
		case askPassword:
			go func() { l.send(k.password(m)) }() // a person may take any time
		case tellServing:
			served = true
		}
	}
	return served
}

func (k *keeper) password(m message) message {
	k.asking.Lock()
	defer k.asking.Unlock()
	if password, err := k.Password(m.Path); err != nil {
		m.Error = err.Error()
	} else {
		m.Password = password.Export()
	}
	return m
}
