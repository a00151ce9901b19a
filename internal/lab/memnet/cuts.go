package memnet

import (
	"net/netip"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// Linux sends a lost packet again after these times, and doubles them at each loss, up to longestBackOff.
const (
	firstResend    = 200 * time.Millisecond
	firstRedial    = time.Second
	longestBackOff = 120 * time.Second
)

// route is one direction between two machines.
type route struct{ from, to netip.Addr }

// outage lasts from one moment until just before another.
type outage struct{ begin, end time.Time }

// Cut loses all packets from one address to another, from begin until end. Datagrams the other way still arrive.
// Streams stall both ways, since each way needs the other's acknowledgements, and go on when TCP next tries.
func (n *Network) Cut(from, to netip.Addr, begin, end time.Time) {
	n.cutsMu.Lock()
	defer n.cutsMu.Unlock()
	if n.cuts == nil {
		n.cuts = map[route][]outage{}
	}
	n.cuts[route{from, to}] = append(n.cuts[route{from, to}], outage{begin, end})
}

func (n *Network) loses(from, to netip.Addr, at time.Time) bool {
	n.cutsMu.RLock()
	defer n.cutsMu.RUnlock()
	return slices.ContainsFunc(n.cuts[route{from, to}], func(o outage) bool { return !at.Before(o.begin) && at.Before(o.end) })
}

// getsThrough returns when an exchange between two addresses, first tried at a moment, meets no cut.
func (n *Network) getsThrough(a, b netip.Addr, at time.Time, backOff time.Duration) time.Time {
	for ; n.loses(a, b, at) || n.loses(b, a, at); backOff = min(2*backOff, longestBackOff) {
		at = at.Add(backOff)
	}
	return at
}

// arrival returns when what is sent now reaches the other end. It needs c.out.mu held.
// What queues behind a lost packet goes with that packet.
func (c *conn) arrival() time.Time {
	sent := time.Now()
	if queued := c.out.chunks; len(queued) > 0 && queued[len(queued)-1].arrives.After(sent.Add(Latency)) {
		return queued[len(queued)-1].arrives
	}
	return c.host.network.getsThrough(c.local.Addr(), c.remote.Addr(), sent, firstResend).Add(Latency)
}

// isCut reports whether the other end's answers cannot reach us now.
func (c *conn) isCut() bool { return c.arrival().After(time.Now().Add(Latency)) }

// Acks serves sockets.AcksOf. A frozen host acknowledges, as the kernel of a stopped process does.
func (c *conn) Acks() sockets.Acks {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	acks := sockets.Acks{Bytes: c.out.written, RoundTrip: 2 * Latency}
	for _, sent := range c.out.chunks {
		if !reached(sent.arrives) {
			acks.Bytes, acks.Owed = acks.Bytes-uint64(len(sent.data)), true
		}
	}
	return acks
}
