package datagram

import (
	"bytes"
	"crypto/rand"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

const oneWay = 100 * time.Millisecond

var (
	callerAddress = netip.MustParseAddrPort("192.0.2.1:9000")
	calleeAddress = netip.MustParseAddrPort("192.0.2.2:9000")
)

// end is one end of a link: a socket, a port with one flow, and a stream that loses nothing.
type end struct {
	pair    *pair
	address netip.AddrPort
	other   *end
	port    *Port
	flow    *Flow
	inbound chan sockets.Datagram
	closed  chan struct{}
	hold    chan struct{} // if it is set, each delivery waits for it

	sent   []sockets.Datagram // guarded by pair.mu, as frames is
	frames [][]byte
}

// pair is two ends in virtual time.
type pair struct {
	caller, callee *end

	mu sync.Mutex
	// path may change the address that a datagram seems to come from, and returns its delay. Zero loses the datagram.
	path func(from *end, to netip.AddrPort, source *netip.AddrPort) time.Duration
}

// withPair runs a test in virtual time. The flows have not sent anything yet.
func withPair(t *testing.T, test func(t *testing.T, p *pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := new(pair)
		p.lose(func(*end) bool { return false })
		p.caller = p.newEnd(callerAddress)
		p.callee = p.newEnd(calleeAddress)
		p.caller.other = p.callee
		p.callee.other = p.caller
		p.link()
		test(t, p)
		_ = p.caller.port.Close()
		_ = p.callee.port.Close()
	})
}

func (p *pair) newEnd(address netip.AddrPort) *end {
	e := &end{pair: p, address: address, inbound: make(chan sockets.Datagram), closed: make(chan struct{})}
	e.port = Open(e, address.Port())
	return e
}

// link starts new flows, as a new stream does.
func (p *pair) link() {
	var secret [SecretSize]byte
	_, _ = rand.Read(secret[:])
	source := netip.AddrPortFrom(callerAddress.Addr(), 40000)
	callers := Terms{Secret: secret, First: true, Local: source, Remote: calleeAddress}
	p.caller.flow = p.caller.port.Add(callers, p.caller)
	p.callee.flow = p.callee.port.Add(Terms{Secret: secret, Local: calleeAddress, Remote: source}, p.callee)
}

func (p *pair) route(path func(from *end, to netip.AddrPort, source *netip.AddrPort) time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.path = path
}

func (p *pair) lose(lost func(from *end) bool) {
	p.route(func(from *end, to netip.AddrPort, _ *netip.AddrPort) time.Duration {
		if to != from.other.address || lost(from) {
			return 0
		}
		return oneWay
	})
}

func (e *end) Read() ([]sockets.Datagram, error) {
	select {
	case d := <-e.inbound:
		return []sockets.Datagram{d}, nil
	case <-e.closed:
		return nil, net.ErrClosed
	}
}

func (e *end) Write(datagrams []sockets.Datagram) {
	e.pair.mu.Lock()
	defer e.pair.mu.Unlock()
	for _, d := range datagrams {
		d.Bytes = bytes.Clone(d.Bytes)
		e.sent = append(e.sent, d)
		source := e.address
		delay := e.pair.path(e, d.Address, &source)
		if delay > 0 {
			// A nanosecond for each datagram keeps the order of those that are sent at one moment.
			time.AfterFunc(delay+time.Duration(len(e.sent)), func() { e.other.inject(d.Bytes, source) })
		}
	}
}

func (e *end) Close() error {
	close(e.closed)
	return nil
}

func (e *end) inject(datagram []byte, from netip.AddrPort) {
	select {
	case e.inbound <- sockets.Datagram{Bytes: bytes.Clone(datagram), Address: from}:
	case <-e.closed:
	}
}

func (e *end) Deliver(frame []byte) {
	if e.hold != nil {
		<-e.hold
	}
	e.record(frame)
}

func (e *end) record(frame []byte) {
	e.pair.mu.Lock()
	defer e.pair.mu.Unlock()
	e.frames = append(e.frames, frame)
}

func (e *end) RepairsWait() {
	for e.flow.HasRepairs() {
		repair, _ := e.flow.TakeRepair()
		time.AfterFunc(oneWay, func() {
			if e.other.flow.IsNewRepair(repair.Number) {
				e.other.record(repair.Frame)
			}
		})
	}
}

// send does what a link does, and reports whether the frame went by datagram.
func (e *end) send(frame []byte) bool {
	taken := e.flow.Send(frame, time.Now())
	if !taken {
		time.AfterFunc(oneWay, func() { e.other.record(frame) })
	}
	return taken
}

func (e *end) received() [][]byte {
	synctest.Wait()
	e.pair.mu.Lock()
	defer e.pair.mu.Unlock()
	return slices.Clone(e.frames)
}

func (e *end) datagrams() []sockets.Datagram {
	synctest.Wait()
	e.pair.mu.Lock()
	defer e.pair.mu.Unlock()
	return slices.Clone(e.sent)
}

// forge returns a datagram that this end's key has sealed, as a Byzantine peer can make one.
func (e *end) forge(body []byte) []byte {
	e.port.mu.Lock()
	defer e.port.mu.Unlock()
	e.flow.nextDatagram++
	return e.flow.out.seal(nil, e.flow.nextDatagram-1, body)
}
