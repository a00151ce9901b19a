package p2p

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// busyDoor takes connections at once, as the kernel does, and says nothing on each for a while.
type busyDoor struct {
	net.Listener
	delay time.Duration
}

type busyConn struct {
	net.Conn
	await func()
}

func (d busyDoor) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return busyConn{conn, sync.OnceFunc(func() { time.Sleep(d.delay) })}, nil
}

func (c busyConn) Write(b []byte) (int, error) {
	c.await()
	return c.Conn.Write(b)
}

func TestAPeerThatIsAlwaysSlowToSayHelloGetsALink(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	caller := newNode(t, 1)
	busy := newNode(t, 2)
	busy.door = busyDoor{busy.door, max(caller.cfg.Timeout, time.Second) * 3 / 2}
	busy.run(listed(1, "127.0.0.1:1")) // so that it cannot call back
	caller.run(busy.entry())
	caller.awaitLinks(1)
}
