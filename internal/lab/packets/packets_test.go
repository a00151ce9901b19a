package packets

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// These tests need no namespace. Those of e2e/packets_linux_test.go measure what the kernel gets.

func newSender(conditions scenario.Network) (*sender, *Host) {
	n := &Network{conditions: conditions}
	from := &Host{network: n, id: 1, timetable: new(faults.Timetable)}
	to := &Host{network: n, id: 2, timetable: new(faults.Timetable)}
	return &sender{Host: from, lastDue: map[uint32]time.Time{}}, to
}

func TestAnUplinkSendsOnePacketAtATimeAndDropsWhatCannotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSender(scenario.Network{RTTMS: [][]float64{{40}}, UplinkMbit: 12}) // a full packet takes 1 ms
		now := time.Now()
		for i := 1; i <= 200; i++ {
			due, arrives := s.schedule(to, MTU, now)
			if arrives != (i <= 101) || arrives && due.Sub(now) != time.Duration(20+i)*time.Millisecond {
				t.Fatalf("packet %d: arrives %v, after %v", i, arrives, due.Sub(now))
			}
		}
	})
}

func TestJitterKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSender(scenario.Network{RTTMS: [][]float64{{0}}, JitterMS: 50})
		now := time.Now()
		for i := range 200 {
			due, _ := s.schedule(to, 1, now)
			to.inbox.add(packet{byte(i)}, due)
		}
		for i := range 200 {
			if next, _ := to.inbox.take(now.Add(50 * time.Millisecond)); next.packet[0] != byte(i) {
				t.Fatalf("packet %d came in place %d", next.packet[0], i)
			}
		}
	})
}

func datagram(from, to netip.AddrPort) packet {
	p := make(packet, leastIPHeader+8)
	p[0] = 0x45
	p[protocolAt] = protocolUDP
	p.rewrite(source, from)
	p.rewrite(destination, to)
	return p
}

var (
	inside = netip.AddrPortFrom(addressBehindNAT, 5000)
	public = netip.MustParseAddr("198.18.0.1")
	called = netip.MustParseAddrPort("198.18.0.2:9000")
)

func TestNATAdmitsOnlyTimelyAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(nat)
		n.moveTo(public)
		now := time.Now()
		call := datagram(inside, called)
		otherPort := netip.AddrPortFrom(called.Addr(), 9001)
		n.translateOut(call, now)
		seenAs := call.endpoint(source)

		answer := datagram(called, seenAs)
		if !n.translateIn(answer, now.Add(udpMemory)) || answer.endpoint(destination) != inside {
			t.Errorf("the answer went to %v", answer.endpoint(destination))
		}
		if n.translateIn(datagram(otherPort, seenAs), now) {
			t.Error("a port that was not called got in")
		}
		if n.translateIn(datagram(called, seenAs), now.Add(udpMemory+1)) {
			t.Error("a late answer got in")
		}
		second := datagram(inside, otherPort)
		n.translateOut(second, now)
		if seenAs.Addr() != public || second.endpoint(source) == seenAs {
			t.Errorf("two flows were seen as %v and %v", seenAs, second.endpoint(source))
		}
		n.moveTo(public.Next().Next())
		if n.translateIn(datagram(called, seenAs), now) {
			t.Error("an answer got in after a move")
		}
	})
}

func FuzzNAT(f *testing.F) {
	f.Add([]byte(datagram(inside, called)))
	f.Fuzz(func(t *testing.T, data []byte) {
		n := new(nat)
		n.moveTo(public)
		p := packet(data)
		if !p.isIPv4() {
			return
		}
		if n.translateIn(p, time.Time{}) {
			t.Error("a packet got in before any call")
		}
		if n.translateOut(p, time.Time{}) && p.address(source) != public {
			t.Errorf("a packet left from %v", p.address(source))
		}
	})
}
