package keeper_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// dirVariable makes this test program a keeper of that folder, or its worker.
const dirVariable = "KEEPER_TEST_DIR"

func TestMain(m *testing.M) {
	switch dir := os.Getenv(dirVariable); {
	case dir == "":
		m.Run()
	case len(os.Args) > 1:
		fmt.Println("speaks: keeper", keeper.Protocol)
	case keeper.IsWorker():
		work(dir)
	default:
		err := keeper.Run(keeper.Config{
			RunDir: dir, Log: slog.Default(),
			Password: func(path string) (vault.Password, error) { return vault.PasswordOf("of " + path), nil },
		})
		if exit, isExit := errors.AsType[keeper.ExitError](err); isExit {
			os.Exit(exit.Code)
		} else if err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
	}
}

// work does as each line of its input says, and answers on its output.
func work(dir string) {
	ctx := context.Background()
	w, err := keeper.Attach()
	if err != nil {
		panic(err)
	}
	fmt.Println(os.Getpid())
	// A busy machine must not fail these tests, so the keeper's answer is taken for that of its first era.
	link := w.Link
	link.Look = func(ctx context.Context) (uint64, error) {
		era, err := w.Look(ctx)
		return min(era, 1), err
	}
	store, _ := slashing.Open(memdisk.New(), slashing.Owner{})
	stamps := keeper.NewStamps(store, identity, &link, nil)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		switch order := lines.Text(); order {
		case "prove":
			match, _ := stamps.Prove(ctx)
			stamps.Place(3)
			w.Serving()
			fmt.Println(match.Matches)
		case "password":
			password, _ := w.Password(ctx, filepath.Base(dir))
			fmt.Println(string(password.Plaintext()))
		case "check":
			fmt.Println(w.CheckSuccessor(ctx))
		case "signal":
			select {
			case <-w.Stops:
				fmt.Println("stop")
			case <-w.Reloads:
				fmt.Println("reload")
			}
		default:
			code, _ := strconv.Atoi(order)
			os.Exit(code)
		}
	}
}

// family is a keeper and its workers, as real processes.
type family struct {
	*testing.T
	*exec.Cmd
	orders  io.Writer
	answers *bufio.Scanner
}

func startKeeper(t *testing.T, dir string) *family {
	f := &family{T: t, Cmd: exec.CommandContext(t.Context(), os.Args[0])}
	f.Env = append(os.Environ(), dirVariable+"="+dir)
	f.orders, _ = f.StdinPipe()
	output, _ := f.StdoutPipe()
	f.answers = bufio.NewScanner(output)
	if err := f.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Wait() })
	return f
}

func (f *family) hears() string {
	f.answers.Scan()
	return f.answers.Text()
}

func (f *family) nextWorker() (pid int) {
	f.Helper()
	pid, err := strconv.Atoi(f.hears())
	if err != nil {
		f.Fatalf("no worker has started: %v", err)
	}
	return pid
}

func (f *family) asks(order, want string) {
	f.Helper()
	fmt.Fprintln(f.orders, order)
	if got := f.hears(); got != want {
		f.Fatalf("%s: got %q, want %q", order, got, want)
	}
}

func (f *family) signal(pid int, signal syscall.Signal) {
	f.Helper()
	if err := syscall.Kill(pid, signal); err != nil {
		f.Fatal(err)
	}
}

// endsWith waits until no process of the family is left.
func (f *family) endsWith(code int) {
	f.Helper()
	if f.answers.Scan() {
		f.Fatalf("a worker says %q", f.answers.Text())
	}
	if _ = f.Wait(); f.ProcessState.ExitCode() != code {
		f.Fatalf("the keeper ended with %v, want code %d", f.ProcessState, code)
	}
}

func TestTheStampOutlivesAWorkerButNotItsKeeper(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	dir := t.TempDir()
	f := startKeeper(t, dir)
	worker := f.nextWorker()
	f.asks("prove", "false")
	f.signal(worker, syscall.SIGKILL)
	for _, code := range []int{2, keeper.ErrRestart.Code, 0} { // a panic, a restart and a stop
		f.nextWorker()
		f.asks("prove", "true")
		f.asks("password", "of "+filepath.Base(dir))
		fmt.Fprintln(f.orders, code)
	}
	f.endsWith(0)

	f = startKeeper(t, dir)
	f.nextWorker()
	f.asks("prove", "false")
}

func TestAWorkerEndsWithItsKeeper(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	f := startKeeper(t, t.TempDir())
	f.signal(f.nextWorker(), syscall.SIGSTOP)
	f.signal(f.Process.Pid, syscall.SIGKILL)
	f.endsWith(-1)
}

func TestTheKeeperPassesOnSignalsAndExitCodes(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	for name, c := range map[string]struct {
		serves, stopping bool
		worker, keeper   int
	}{
		"the first worker cannot start": {false, false, 1, 1},
		"it crashes as it starts":       {false, false, 2, 2},
		"it gives up":                   {true, false, 1, 1},
		"it crashes as it stops":        {true, true, 2, 2},
		"a stop overtakes a restart":    {true, true, keeper.ErrRestart.Code, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := startKeeper(t, t.TempDir())
			f.nextWorker()
			f.signal(f.Process.Pid, syscall.SIGHUP)
			f.asks("signal", "reload")
			if c.serves {
				f.asks("prove", "false")
			}
			if c.stopping {
				f.signal(f.Process.Pid, syscall.SIGTERM)
				f.asks("signal", "stop")
			}
			fmt.Fprintln(f.orders, c.worker)
			f.endsWith(c.keeper)
		})
	}
}

func TestAKeeperWhoseNextWorkerCannotStartKeepsTheStampAndTheFolder(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	dir := t.TempDir()
	f := startKeeper(t, dir)
	f.nextWorker()
	f.asks("prove", "false")
	fmt.Fprintln(f.orders, keeper.ErrRestart.Code)
	for range 3 {
		f.nextWorker()
		fmt.Fprintln(f.orders, 1)
		time.Sleep(50 * time.Millisecond)
		if err := disk.CheckLock(dir); !errors.Is(err, disk.ErrLocked) {
			t.Fatalf("between two workers, the folder is not locked: %v", err)
		}
	}
	f.nextWorker()
	f.asks("prove", "true")
	second := startKeeper(t, dir)
	if said := second.hears(); !strings.Contains(said, disk.ErrLocked.Error()) {
		t.Errorf("a second keeper says %q", said)
	}
	second.endsWith(1)
}

// A restore replaces the lock's file too, so the lock that the keeper holds no longer keeps anybody out.
func TestAKeeperStartsNoWorkerInAFolderThatWasReplaced(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "run")
	first := startKeeper(t, dir)
	worker := first.nextWorker()
	first.asks("prove", "false")
	if err := os.Rename(dir, dir+".old"); err != nil {
		t.Fatal(err)
	}
	startKeeper(t, dir).nextWorker()
	first.signal(worker, syscall.SIGKILL)
	if said := first.hears(); !strings.Contains(said, "removed or replaced") {
		t.Fatalf("beside the second keeper's worker, the first keeper has started %q", said)
	}
	first.endsWith(1)
}
