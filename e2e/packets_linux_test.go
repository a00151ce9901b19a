package e2e

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/internal/lab/packets"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// These tests measure, through the kernel's own sockets, what the lab's real packets deliver.

const (
	labPort = 7000
	// silence is how long a test listens for a packet that must not come, or for the last of many.
	silence = 500 * time.Millisecond
	// fullDatagram fills a packet, with the headers of IP and UDP.
	fullDatagram = packets.MTU - 28
)

// lab is the network of a scenario with four operators, and no process on it.
type lab struct {
	*testing.T
	*packets.Network
}

func labPlan(keys string) *scenario.Plan {
	const shape = "validators: 4\noperators: 4\ncommittee_sizes: {4: 1}\n"
	return must(must(scenario.Parse([]byte(shape + keys))).Plan())
}

// namespacesRefused returns why this process cannot make the lab's namespaces, or nil.
func namespacesRefused() error {
	n, err := packets.Open(labPlan(""))
	if err == nil {
		n.Close()
	}
	// Any other error is a fault of the lab, and must fail the tests.
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ENODEV) {
		return err
	}
	return nil
}

func needNamespaces(t *testing.T) {
	if err := namespacesRefused(); err != nil {
		t.Skip(err)
	}
}

// openLab is for a test that runs alone. This process carries the packets, so a busy machine would slow the links.
func openLab(t *testing.T, keys string) lab {
	needNamespaces(t)
	n, err := packets.Open(labPlan(keys))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return lab{t, n}
}

func (l lab) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l lab) at(id uint32) netip.AddrPort { return netip.AddrPortFrom(l.Host(id).Address(), labPort) }

// udp opens a host's socket on a port. The socket's buffer holds all that a test sends, so only the lab drops packets.
func (l lab) udp(id uint32, port int) (conn *net.UDPConn) {
	l.must(l.Host(id).Enter(func() (err error) {
		conn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port})
		return err
	}))
	l.Cleanup(func() { _ = conn.Close() })
	l.must(must(conn.SyscallConn()).Control(func(fd uintptr) {
		l.must(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20))
	}))
	return conn
}

// echo has a host send each datagram back.
func (l lab) echo(id uint32) {
	conn := l.udp(id, labPort)
	go func() {
		buffer := make([]byte, packets.MTU)
		for {
			size, from, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			_, _ = conn.WriteToUDPAddrPort(buffer[:size], from)
		}
	}()
}

// ping returns the round trip to a host that echoes, or 0 if no answer comes within patience.
func (l lab) ping(from uint32, to netip.AddrPort, patience time.Duration) time.Duration {
	conn := l.udp(from, 0)
	began := time.Now()
	must(conn.WriteToUDPAddrPort([]byte{1}, to))
	l.must(conn.SetReadDeadline(began.Add(patience)))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return 0
	}
	return time.Since(began)
}

// wantRoundTrip goes by the quickest of some pings, since a busy machine can only add to a round trip.
func (l lab) wantRoundTrip(from, to uint32, want time.Duration) {
	l.Helper()
	var trips []time.Duration
	for range 10 {
		trips = append(trips, l.ping(from, l.at(to), time.Minute))
	}
	slices.Sort(trips)
	l.Logf("%d to %d, for %v: quickest %v, median %v", from, to, want, trips[0], trips[len(trips)/2])
	if trips[0] < want || trips[0] > want+10*time.Millisecond {
		l.Errorf("from %d to %d, want round trips of %v: %v", from, to, want, trips)
	}
}

// count returns how many datagrams come before a silence, and when the last of them came.
func count(conn *net.UDPConn) (datagrams int, last time.Time) {
	buffer := make([]byte, packets.MTU)
	for conn.SetReadDeadline(time.Now().Add(2*silence)) == nil {
		if _, err := conn.Read(buffer); err != nil {
			break
		}
		datagrams++
		last = time.Now()
	}
	return datagrams, last
}

// serveBytes sends so many bytes to each caller.
func (l lab) serveBytes(listener net.Listener, size int) {
	l.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = conn.Write(make([]byte, size))
			_ = conn.Close()
		}
	}()
}

// download returns how many bytes a host gets from an address over TCP.
func (l lab) download(id uint32, address string, patience time.Duration) int64 {
	ctx, cancel := context.WithTimeout(l.Context(), patience)
	defer cancel()
	conn, err := l.Host(id).Dial(ctx, address)
	if err != nil {
		return 0
	}
	defer func() { _ = conn.Close() }()
	l.must(conn.SetDeadline(time.Now().Add(patience)))
	size, _ := io.Copy(io.Discard, conn)
	return size
}

func TestPacketsTakeTheirRoundTrip(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, "network: {rtt_ms: [[10, 200], [200, 30]]}")
	l.echo(2)
	l.echo(3)
	l.wantRoundTrip(1, 2, 200*time.Millisecond)
	l.wantRoundTrip(1, 3, 30*time.Millisecond)
	l.wantRoundTrip(4, 2, 10*time.Millisecond)
	l.wantRoundTrip(packets.Pool, 3, 1)
}

func TestPacketsAreLostBetweenRegions(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, "network: {rtt_ms: [[0, 0], [0, 0]], loss_percent: 3}")
	const sent = 10_000
	for _, path := range []struct {
		from, to uint32
		share    float64
	}{{1, 2, 0.03}, {2, 1, 0.03}, {1, 3, 0}} {
		sender := l.udp(path.from, 0)
		receiver := l.udp(path.to, labPort)
		for range sent {
			must(sender.WriteToUDPAddrPort([]byte{1}, l.at(path.to)))
		}
		received, _ := count(receiver)
		lost := float64(sent - received)
		l.Logf("%d to %d: %v of %d lost", path.from, path.to, lost, sent)
		deviation := math.Sqrt(sent * path.share * (1 - path.share))
		if math.Abs(lost-sent*path.share) > 5*deviation { // by chance, once in a million
			l.Errorf("want %v%% lost", 100*path.share)
		}
	}
}

func TestPacketsShareOneUplink(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, "network: {uplink_mbit: 10}")
	type arrivals struct {
		datagrams int
		last      time.Time
	}
	results := make(chan arrivals)
	receivers := []uint32{2, 3, 4}
	for _, id := range receivers {
		conn := l.udp(id, labPort)
		go func() {
			datagrams, last := count(conn)
			results <- arrivals{datagrams, last}
		}()
	}
	sender := l.udp(1, 0)
	began := time.Now()
	for time.Since(began) < 3*time.Second { // offers some 50 Mbit/s
		for _, id := range slices.Repeat(receivers, 15) {
			must(sender.WriteToUDPAddrPort(make([]byte, fullDatagram), l.at(id)))
		}
		time.Sleep(10 * time.Millisecond)
	}
	var datagrams int
	var took time.Duration
	for range receivers {
		result := <-results
		datagrams += result.datagrams
		took = max(took, result.last.Sub(began))
	}
	mbit := float64(8*packets.MTU*datagrams) / float64(took.Microseconds())
	l.Logf("three receivers got %.2f Mbit/s together; %v", mbit, l.Counts())
	if mbit > 10 || mbit < 9 {
		l.Error("want 10 Mbit/s")
	}
}

func TestPacketsCarryTCPAtTheUplinksRate(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, "network: {rtt_ms: [[20]], uplink_mbit: 10}")
	const size = 4_000_000
	l.serveBytes(must(l.Host(1).Listen(l.at(1).String())), size)
	began := time.Now()
	got := l.download(2, l.at(1).String(), time.Minute)
	mbit := 8 * float64(got) / float64(time.Since(began).Microseconds())
	l.Logf("TCP got %.2f Mbit/s, in packets of up to %d bytes; %v", mbit, l.Counts().Largest, l.Counts())
	if got != size || mbit > 10 || mbit < 7 || l.Counts().Largest != packets.MTU {
		l.Errorf("got %d bytes; want all, at 7 to 10 Mbit/s, in full packets", got)
	}
}

func TestPacketsReachANATOnlyAsAnswers(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, "events: [{who: {ids: [1, 2]}, do: nat}]")
	const size = 100_000
	for id := range uint32(5) {
		l.echo(id)
		l.serveBytes(must(l.Host(id).Listen(":7000")), size)
	}
	for _, to := range []uint32{3, packets.Pool} {
		if l.ping(1, l.at(to), time.Minute) == 0 || l.download(1, l.at(to).String(), time.Minute) != size {
			l.Errorf("from behind NAT, host %d does not answer", to)
		}
	}
	for _, from := range []uint32{2, 3, 4, packets.Pool} { // 3 and the pool have been called, but on other flows
		if l.ping(from, l.at(1), silence) != 0 || l.download(from, l.at(1).String(), silence) != 0 {
			l.Errorf("host %d reached the one behind NAT", from)
		}
	}

	caller := l.udp(1, 0)
	called := l.udp(3, labPort+1)
	must(caller.WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(l.Host(3).Address(), labPort+1)))
	l.must(called.SetReadDeadline(time.Now().Add(time.Minute)))
	_, seenAs, err := called.ReadFromUDPAddrPort(make([]byte, 1))
	l.must(err)
	must(l.udp(4, labPort+1).WriteToUDPAddrPort([]byte{1}, seenAs))
	if got, _ := count(caller); got != 0 || seenAs.Addr() != l.Host(1).Address() {
		l.Errorf("the caller was seen as %v, and a stranger got %d datagrams in there", seenAs, got)
	}
}

func TestPacketsFindAMovedHostOnlyAtItsNewAddress(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, "")
	l.echo(1)
	old := l.at(1)
	must(l.Host(1).Move())
	if l.ping(2, old, silence) != 0 || l.ping(2, l.at(1), time.Minute) == 0 {
		l.Errorf("after the move, want an answer at %v and none at %v", l.at(1), old)
	}
}

func TestPacketsMeetTheNetworksEvents(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, `
events:
  - {at: 0, for: 10, who: {ids: [1]}, do: slow, delay_ms: 80}
  - {at: 10, for: 10, who: {ids: [1, 2]}, do: partition}
  - {at: 20, for: 10, who: {ids: [1]}, do: isolate, direction: in}
`)
	goToSlot := func(slot time.Duration) { l.Start(time.Now().Add(-slot * 12 * time.Second)) }
	l.echo(2)
	l.echo(3)
	goToSlot(0)
	l.wantRoundTrip(1, 2, 80*time.Millisecond)
	l.wantRoundTrip(3, 2, 1)

	goToSlot(10)
	if l.ping(1, l.at(3), silence) != 0 || l.ping(4, l.at(2), silence) != 0 {
		l.Error("a packet crossed the partition")
	}
	l.wantRoundTrip(1, 2, 1)
	l.wantRoundTrip(4, 3, 1)

	goToSlot(20)
	isolated := l.udp(1, labPort)
	other := l.udp(4, labPort)
	must(isolated.WriteToUDPAddrPort([]byte{1}, l.at(4)))
	must(other.WriteToUDPAddrPort([]byte{1}, l.at(1)))
	in, _ := count(isolated)
	out, _ := count(other)
	if in != 0 || out != 1 {
		l.Errorf("isolated inwards, the host got %d datagrams and sent %d", in, out)
	}

	goToSlot(30)
	l.wantRoundTrip(1, 3, 1)
}

func TestPacketsSpareThePathToTheBeaconNode(t *testing.T) {
	tier.Alone(t)
	l := openLab(t, `
network: {rtt_ms: [[600000]], loss_percent: 100, uplink_mbit: 0.001}
events: [{who: {ids: [1]}, do: nat}, {who: {ids: [1]}, do: isolate}]
`)
	l.Start(time.Now())
	const size = 3 << 20
	beacon := must(net.Listen("tcp", "127.0.0.1:0"))
	l.serveBytes(beacon, size)
	l.must(l.ShareLoopback(beacon.Addr().String()))
	if got := l.download(1, beacon.Addr().String(), time.Minute); got != size {
		l.Errorf("got %d of %d bytes", got, size)
	}
}
