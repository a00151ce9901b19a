package p2p

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// withDatagrams links two nodes in virtual time, on a network that carries UDP. a has dialled b.
// The budget is what b allows a.
func withDatagrams(t *testing.T, budget Budget, test func(t *testing.T, wires *memnet.Network, a, b *node)) {
	synctest.Test(t, func(t *testing.T) {
		wires := new(memnet.Network)
		var nodes []*node
		for _, id := range []ID{1, 2} {
			host := wires.Host(netip.AddrFrom4([4]byte{10, 0, 0, byte(id)}))
			cfg := Config{Self: id, Identity: key(id), Timeout: 2 * time.Second, Sockets: host}
			nodes = append(nodes, &node{t: t, cfg: cfg, door: must(host.Listen(":9000"))})
		}
		caller := listed(1, nowhere)
		caller.Budget = budget
		nodes[0].run(nodes[1].run(caller).entry())
		time.Sleep(time.Second)
		test(t, wires, nodes[0], nodes[1])
	})
}

func dropAll(_, _ netip.AddrPort) bool { return true }

func TestShortFramesCrossRealUDP(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a := newNode(t, 1)
	b := newNode(t, 2)
	a.cfg.Sockets = sockets.TCP
	b.cfg.Sockets = sockets.TCP
	join(a, b)
	for _, n := range []*node{a, b} {
		if n.port == nil {
			t.Skip("another program has UDP on the port that the system chose for TCP")
		}
	}
	eventually(t, "datagrams get through", func() bool {
		return a.Stats().StreamOnly == nil && b.Stats().StreamOnly == nil
	})
	a.reach(b, "there")
	b.reach(a, "back")
}

func TestAnotherProgramOnTheUDPPortLeavesUsTheStream(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a := newNode(t, 1)
	b := newNode(t, 2)
	squatter, err := net.ListenPacket("udp", b.address())
	if err == nil {
		defer func() { _ = squatter.Close() }()
	}
	a.cfg.Sockets = sockets.TCP
	b.cfg.Sockets = sockets.TCP
	join(a, b)
	a.reach(b, "there")
	if !b.hasLogged("cannot listen for UDP") || !slices.Equal(a.Stats().StreamOnly, []ID{2}) {
		t.Errorf("no warning, or the status hides it: %+v", a.Stats())
	}
}

func TestLinkFallsBackToItsStreamAndReturns(t *testing.T) {
	withDatagrams(t, Budget{}, func(t *testing.T, wires *memnet.Network, a, b *node) {
		check := func(frame string, streamOnly []ID, repairs uint64) {
			t.Helper()
			before := len(b.received())
			a.Send(2, []byte(frame))
			time.Sleep(200 * time.Millisecond)
			s := a.Stats()
			arrived := len(b.received()) - before
			if arrived != 1 || !slices.Equal(s.StreamOnly, streamOnly) || s.Datagrams.Repairs != repairs {
				t.Errorf("%s: arrived %d times; %+v", frame, arrived, s)
			}
			time.Sleep(2 * time.Minute)
		}
		check("by datagram", nil, 0)
		wires.DropDatagrams(dropAll)
		check("repaired", []ID{2}, 1)
		check("on the stream", []ID{2}, 1)
		wires.DropDatagrams(nil)
		time.Sleep(2 * time.Minute)
		check("by datagram again", nil, 1)
		wires.DropDatagrams(func(from, _ netip.AddrPort) bool { return from.String() == b.address() })
		check("both ways, since the acknowledgement is lost", []ID{2}, 2)
		if ups := b.linkUps.Load(); ups != 1 {
			t.Errorf("%d links came up, want 1", ups)
		}
	})
}

func TestRetiringALinkLosesNoDatagram(t *testing.T) {
	slow := Budget{FramesPerSecond: 100, FrameBurst: 1}
	withDatagrams(t, slow, func(t *testing.T, wires *memnet.Network, a, b *node) {
		const frames = 40
		for range frames - 1 {
			a.Send(2, []byte("acknowledged, and waits for the budget"))
		}
		time.Sleep(time.Millisecond)
		wires.DropDatagrams(dropAll)
		a.Send(2, []byte("lost"))
		l := a.linksTo(2)[0]
		l.peer.mu.Lock()
		l.retire()
		l.peer.mu.Unlock()
		time.Sleep(time.Minute)
		if got := len(b.received()); got != frames {
			t.Errorf("%d of %d frames arrived", got, frames)
		}
	})
}

func TestDatagramsAreHeldToTheBudget(t *testing.T) {
	for name, budget := range map[string]Budget{
		"frames": {FramesPerSecond: 100, FrameBurst: 10},
		"bytes":  {BytesPerSecond: 10_000, ByteBurst: 1000},
	} {
		withDatagrams(t, budget, func(t *testing.T, _ *memnet.Network, a, b *node) {
			for range 60 {
				a.Send(2, make([]byte, 96))
			}
			time.Sleep(400 * time.Millisecond)
			early := len(b.received())
			time.Sleep(200 * time.Millisecond)
			if early > 50 || len(b.received()) != 60 || a.Stats().Datagrams.Repairs > 0 {
				t.Errorf("%s: %d frames in 0.4 s, and %d in 0.6 s", name, early, len(b.received()))
			}

			for range 10_000 {
				a.Send(2, make([]byte, 96))
				time.Sleep(100 * time.Microsecond)
			}
			time.Sleep(10 * time.Second)
			a.Send(2, []byte("after"))
			time.Sleep(5 * time.Second)
			if !b.has("after") {
				t.Errorf("%s: a flood has left a backlog", name)
			}
		})
	}
}
