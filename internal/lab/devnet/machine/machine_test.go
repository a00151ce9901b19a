package machine

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const launcherRole = "MACHINE_TEST_LAUNCHER"

// TestMain lets the test binary play a launcher with one paused child, which shares its output.
func TestMain(m *testing.M) {
	if os.Getenv(launcherRole) == "" {
		os.Exit(m.Run())
	}
	group := ok(NewGroup())
	defer group.Close()
	child := exec.Command("/bin/sh", "-c", "trap '' HUP; kill -s STOP $$; exec sleep 600")
	child.Stdout = os.Stdout
	ok(group.Start(child, Nobody))
	time.Sleep(100 * time.Millisecond)
	fmt.Println("ready")
	time.Sleep(time.Hour)
}

func TestChildrenDieWithAKilledLauncher(t *testing.T) {
	tier.RealTime(t)
	launcher := exec.Command(os.Args[0])
	launcher.Env = append(os.Environ(), launcherRole+"=1")
	output := bufio.NewReader(ok(launcher.StdoutPipe()))
	if err := launcher.Start(); err != nil {
		t.Fatal(err)
	}
	ok(output.ReadString('\n'))
	_ = launcher.Process.Kill()
	childGone := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, output)
		close(childGone)
	}()
	select {
	case <-childGone:
	case <-time.After(time.Minute):
		t.Error("the child outlived its launcher")
	}
	_ = launcher.Wait()
}

func TestUsageIsSeenWhileAliveAndKeptAfter(t *testing.T) {
	tier.RealTime(t)
	group := ok(NewGroup())
	defer group.Close()
	p := ok(group.Start(exec.Command("/bin/sh", "-c", "while :; do :; done"), Nobody))
	const spent = 30 * time.Millisecond
	for began := time.Now(); p.Usage().CPU < spent; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a busy process used no CPU")
		}
	}
	p.Signal(syscall.SIGKILL)
	<-p.Exited()
	if used := p.Usage(); used.CPU < spent || used.PeakRSS == 0 {
		t.Errorf("after its end: %+v", used)
	}
}

func TestPortsOfTwoDevnetsNeverMeet(t *testing.T) {
	first := ok(ReservePorts(2 * blockSize))
	defer first.Close()
	second := ok(ReservePorts(2 * blockSize)) // nothing listens on the first one's ports
	defer second.Close()
	all := slices.Concat(first.Addresses, second.Addresses)
	slices.Sort(all)
	if distinct := len(slices.Compact(all)); distinct != 4*blockSize {
		t.Errorf("%d distinct ports of %d", distinct, 4*blockSize)
	}
}

func TestCheckNamesEachShortfall(t *testing.T) {
	if err := (Needs{Processes: 1, OpenFilesEach: 10}).Check(t.TempDir()); err != nil {
		t.Errorf("modest needs: %v", err)
	}
	err := Needs{Memory: math.MaxInt64, Disk: math.MaxInt64, ReservedCores: 1 << 20}.Check(t.TempDir())
	for _, want := range []string{"memory", "disk", "pin"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("no word of %s in: %v", want, err)
		}
	}
}
