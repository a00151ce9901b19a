package forwarder

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
)

// farAway is a host whose every write takes a while to leave. So that while is its round trip to a forwarder.
type farAway struct {
	sockets.Network
	delay atomic.Int64
}

type farConn struct {
	net.Conn
	host *farAway
	left chan struct{} // closed once the last write has left
}

func (f *farAway) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := f.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	left := make(chan struct{})
	close(left)
	return &farConn{conn, f, left}, nil
}

func (c *farConn) Write(b []byte) (int, error) {
	b, earlier, left := bytes.Clone(b), c.left, make(chan struct{})
	c.left = left
	time.AfterFunc(time.Duration(c.host.delay.Load()), func() {
		<-earlier
		_, _ = c.Conn.Write(b)
		close(left)
	})
	return len(b), nil
}

// startFarAway runs an operator behind NAT.
func (w *world) startFarAway(i int, roundTrip time.Duration) (*Node, *farAway) {
	host := &farAway{Network: w.hosts[i]}
	host.delay.Store(int64(roundTrip))
	n := Start(Config{
		Caller: p2p.Caller{Key: w.keys[w.key(i)]}, Sockets: host, Timeout: testTimeout, Notes: quiet{},
		Admits: func(key Key) bool { return w.keys[key] != nil },
	})
	n.SetAddresses(w.pool.Operators[i].Addresses, false)
	n.SetPools([]Pool{w.pool})
	w.stops = append(w.stops, n.Close)
	return n, host
}

// connect returns a function that sends so many bytes through one tunnel, and says how long they took to arrive.
func (w *world) connect(from, to *Node) (send func(size int) time.Duration) {
	out := must(from.Dial(w.Context(), to.self.Key[:]))
	must(out.Write([]byte{1}))
	in := must(to.Accept())
	must(in.Read(make([]byte, 1)))
	return func(size int) time.Duration {
		began := time.Now()
		go func() { _, _ = out.Write(make([]byte, size)) }()
		_ = in.SetReadDeadline(began.Add(10 * time.Minute)) // a sender that gives up tells us nothing
		if _, err := io.CopyN(io.Discard, in, int64(size)); err != nil {
			w.Fatal(err)
		}
		return time.Since(began)
	}
}

// A route changes while the lines hold. Blocks must then go as fast as if it had always been that long.
func TestALineWhoseRouteGrowsLongerKeepsItsWindow(t *testing.T) {
	const near, far, block = 20 * time.Millisecond, 260 * time.Millisecond, 4 << 20
	timeOfBlock := func(before time.Duration, meanwhile func(send func(int) time.Duration, change func())) (took time.Duration) {
		inWorld(t, 3, func(w *world) {
			w.startForwarders(0)
			sender, host := w.startFarAway(1, before)
			send := w.connect(sender, w.start(2, true))
			meanwhile(send, func() { host.delay.Store(int64(far)) })
			took = send(block)
		})
		return took
	}
	usual := timeOfBlock(far, func(func(int) time.Duration, func()) {})
	if took := timeOfBlock(near, func(_ func(int) time.Duration, change func()) { change() }); took > usual*5/4 {
		t.Errorf("after a change in a quiet time, a block took %v, and not %v", took, usual)
	}
	inMidBlock := func(send func(int) time.Duration, change func()) {
		time.AfterFunc(near*3/2, change)
		send(2 * block)
	}
	if took := timeOfBlock(near, inMidBlock); took > usual*5/4 {
		t.Errorf("after a change in a busy time, a block took %v, and not %v", took, usual)
	}
}
