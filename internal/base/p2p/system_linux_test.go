package p2p

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// TestMain lets the test binary play an operator in a process of its own.
func TestMain(m *testing.M) {
	if addresses := os.Getenv("P2P_TEST_PEERS"); addresses != "" {
		runEcho(strings.Fields(addresses), must(time.ParseDuration(os.Getenv("P2P_TEST_TIMEOUT"))))
		return
	}
	os.Exit(m.Run())
}

// echo returns each frame to its sender, and answers "usage?" with its figures.
type echo struct{ links func() Links }

func (echo) Linked(ID) {}
func (e echo) Frame(from ID, frame []byte) {
	if string(frame) == "usage?" {
		var usage syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
		frame = fmt.Appendf(nil, "usage %d %s %d", usage.Utime.Nano()+usage.Stime.Nano(), peak, runtime.NumGoroutine())
	}
	e.links().Send(from, frame)
}

// runEcho is operator 0, with peers 1, 2, ..., until its standard input ends.
func runEcho(addresses []string, timeout time.Duration) {
	cfg := Config{Identity: key(0), Listen: os.Getenv("P2P_TEST_LISTEN"), Timeout: timeout}
	for i, address := range addresses {
		cfg.Peers = append(cfg.Peers, listed(ID(i+1), address))
	}
	var e echo
	e.links = sync.OnceValue(func() Links { return must(Open(cfg, e)) })
	e.links()
	must(io.Copy(io.Discard, os.Stdin))
}

// startEcho starts count nodes, and an echo process that is linked to them all.
func startEcho(t testing.TB, count int, timeout time.Duration, onFrame func(ID, []byte)) (*os.Process, []*node) {
	// A loopback address of its own keeps its port free.
	listenAt := fmt.Sprintf("127.77.%d.%d:19000", byte(os.Getpid()>>8), byte(os.Getpid()))
	var nodes []*node
	var addresses []string
	for id := range ID(count) {
		n := newNode(t, id+1)
		n.cfg.Timeout, n.onFrame = timeout, onFrame
		nodes, addresses = append(nodes, n.run(listed(0, listenAt))), append(addresses, n.address())
	}
	cmd := exec.Command(must(os.Executable()))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "P2P_TEST_PEERS="+strings.Join(addresses, " "),
		"P2P_TEST_LISTEN="+listenAt, "P2P_TEST_TIMEOUT="+timeout.String())
	cmd.Stderr = os.Stderr
	must(cmd.StdinPipe())
	must(0, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	for _, n := range nodes {
		n.awaitLinks(1)
	}
	return cmd.Process, nodes
}

func TestPausedPeerKeepsItsLinks(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	const timeout = 500 * time.Millisecond
	process, nodes := startEcho(t, 10, timeout, nil)
	linkUps := func() (sum int64) {
		for _, n := range nodes {
			sum += n.linkUps.Load()
		}
		return sum
	}
	time.Sleep(timeout) // crossed dials settle
	before := linkUps()
	must(0, process.Signal(syscall.SIGSTOP))
	time.Sleep(timeout)
	for _, n := range nodes {
		n.Send(0, []byte("during the pause"))
	}
	time.Sleep(7 * timeout)
	must(0, process.Signal(syscall.SIGCONT))
	for _, n := range nodes {
		n.awaitFrame("during the pause")
	}
	time.Sleep(timeout)
	if handshakes := linkUps() - before; handshakes > 0 {
		t.Errorf("the pause caused %d handshakes", handshakes)
	}
}

// deafen has the kernel discard every packet for a socket, as a partition does.
func deafen(socket syscall.Conn) (err error) {
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(0, must(socket.SyscallConn()).Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}))
	return err
}

// needPartitions skips where the kernel keeps socket filters from ordinary users. Root never skips.
func needPartitions(t testing.TB) {
	probe := must(sockets.TCP.Listen("127.0.0.1:0"))
	defer func() { _ = probe.Close() }()
	if err := deafen(probe.(syscall.Conn)); errors.Is(err, unix.EPERM) && os.Geteuid() != 0 {
		t.Skip("on this kernel only root may filter a TCP socket, which is how we make a partition")
	}
}

func undeafen(socket syscall.Conn) {
	_ = must(socket.SyscallConn()).Control(func(fd uintptr) { // it may be closed by now
		must(0, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	})
}

// partition drops all packets between two joined nodes until it is healed.
func partition(a, b *node) (heal func()) {
	ends := []syscall.Conn{
		a.linksTo(b.cfg.Self)[0].socket.Conn.(syscall.Conn),
		b.linksTo(a.cfg.Self)[0].socket.Conn.(syscall.Conn),
		b.door.(syscall.Conn),
	}
	for _, s := range ends {
		must(0, deafen(s))
	}
	return func() {
		for _, s := range ends {
			undeafen(s)
		}
	}
}

func TestPartitionIsNoticedAndMendedForBothSides(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	needPartitions(t)
	a, b := newNode(t, 1), newNode(t, 2)
	join(a, b)
	heal := partition(a, b)
	a.Send(2, []byte("lost"))
	eventually(t, "the kernel gives the link up", func() bool { return len(a.linksTo(2)) == 0 })
	heal()
	// b has noticed nothing, and a has nothing to send.
	eventually(t, "b has a new link", func() bool { return b.linkUps.Load() == 2 })
	b.Send(1, []byte("once"))
	a.awaitFrame("once")
}

// BenchmarkHeal reports the longest wait for traffic after partitions of many lengths.
func BenchmarkHeal(b *testing.B) {
	needPartitions(b)
	for _, timeout := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		b.Run(timeout.String(), func(b *testing.B) {
			var pairs sync.WaitGroup
			waits := make([]time.Duration, 40)
			for i := range waits {
				x, y := newNode(b, 1), newNode(b, 2)
				x.cfg.Timeout, y.cfg.Timeout = timeout, timeout
				join(x, y)
				pairs.Go(func() {
					heal := partition(x, y)
					x.Send(2, []byte("lost"))
					time.Sleep(time.Duration(i+1) * 370 * time.Millisecond)
					heal()
					healed := time.Now()
					x.reach(y, "healed")
					waits[i] = time.Since(healed)
				})
			}
			pairs.Wait()
			b.ReportMetric(slices.Max(waits).Seconds(), "worst-s")
		})
	}
}

// BenchmarkOperator measures one process with 510 links, on one thread.
func BenchmarkOperator(b *testing.B) {
	answers := make(chan []byte, 1)
	_, nodes := startEcho(b, 510, 3*time.Second, func(_ ID, frame []byte) { answers <- frame })
	ask := func(i int, frame []byte) []byte {
		nodes[i%len(nodes)].Send(0, frame)
		return <-answers
	}
	var spent float64
	measure := func(phase string, operations, size int) {
		for i := 0; size > 0 && i < operations; i++ {
			ask(i, make([]byte, size))
		}
		var cpu, peak, goroutines float64
		must(fmt.Sscanf(string(ask(0, []byte("usage?"))), "usage %g %g %g", &cpu, &peak, &goroutines))
		b.Logf("%-15s %6.1f µs of CPU each, peak RSS %.1f MiB, %g goroutines", phase, (cpu-spent)/1e3/float64(operations), peak/1024, goroutines)
		spent = cpu
	}
	measure("links", len(nodes), 0)
	measure("200 B echoes", 50_000, 200)
	measure("48 KiB echoes", 3*len(nodes), 48<<10)
}

func userTimeoutOf(l *link) (ms int) {
	must(0, must(l.socket.Conn.(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
		ms = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
	}))
	return ms
}

// With a limit, Linux ends a connection whose first keep-alive is lost. bench/pipe.sh shows that with a real cut.
func TestOnlyAStreamInUseHasALimitOnUnacknowledgedData(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	join(a, b)
	eventually(t, "the idle stream has no limit", func() bool { return userTimeoutOf(a.linksTo(2)[0]) == 0 })
	eventually(t, "the busy stream has one", func() bool {
		a.Send(2, make([]byte, MaxFrame))
		return userTimeoutOf(a.linksTo(2)[0]) > 0
	})
}
