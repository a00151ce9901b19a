package packets

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// udpMemory is how long a NAT remembers a flow of UDP after the host last sent on it.
	udpMemory = 30 * time.Second

	firstPublicPort = 1024
	publicPorts     = 1<<16 - firstPublicPort
)

// nat is a masquerading router of the strictest common kind. Each flow that the host begins gets a public port of its
// own, which admits only the address and port that were called. So two hosts behind NAT cannot punch a hole.
type nat struct {
	mu     sync.Mutex
	public netip.Addr
	byFlow map[flow]*mapping
	byPort map[uint16]*mapping
	opened int // mappings, ever
}

type flow struct {
	protocol        byte
	inside, outside netip.AddrPort
}

type mapping struct {
	flow
	port     uint16
	lastSent time.Time
}

func (m *mapping) expired(now time.Time) bool {
	return m.protocol == protocolUDP && now.Sub(m.lastSent) > udpMemory
}

// moveTo gives the router a public address, and has it forget all flows.
func (n *nat) moveTo(public netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.public = public
	n.byFlow = map[flow]*mapping{}
	n.byPort = map[uint16]*mapping{}
}

// translateOut gives a packet from the host its public source, and reports whether the packet may pass.
func (n *nat) translateOut(p packet, now time.Time) bool {
	if !p.hasPorts() {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	f := flow{p.protocol(), p.endpoint(source), p.endpoint(destination)}
	m := n.byFlow[f]
	if m == nil || m.expired(now) {
		n.forget(m)
		m = &mapping{flow: f, port: uint16(firstPublicPort + n.opened%publicPorts)}
		n.opened++
		n.forget(n.byPort[m.port]) // the oldest, if the ports have gone round
		n.byFlow[f] = m
		n.byPort[m.port] = m
	}
	m.lastSent = now
	p.rewrite(source, netip.AddrPortFrom(n.public, m.port))
	return true
}

func (n *nat) forget(m *mapping) {
	if m != nil {
		delete(n.byFlow, m.flow)
		delete(n.byPort, m.port)
	}
}

// translateIn gives an answer its private destination, and reports whether the packet is an answer at all.
func (n *nat) translateIn(p packet, now time.Time) bool {
	if !p.hasPorts() {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	m := n.byPort[p.endpoint(destination).Port()]
	if m == nil || m.expired(now) || m.protocol != p.protocol() || m.outside != p.endpoint(source) {
		return false
	}
	p.rewrite(destination, m.inside)
	return true
}
