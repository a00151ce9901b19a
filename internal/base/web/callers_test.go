package web

import (
	"net"
	"testing"
)

// slowConn is a connection whose handler goes on after it is closed.
type slowConn struct {
	net.Conn
	host     byte
	isClosed bool
}

func (c *slowConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }

func (c *slowConn) Close() error {
	c.isClosed = true
	return nil
}

func TestHostsWhoseRequestsLingerLeaveRoomForAnother(t *testing.T) {
	const most = 16
	for _, floods := range []int{1, 3} {
		c, served := newCallers(most), 0
		for i := range 100 * most {
			flood, probe := &slowConn{host: byte(2 + i%floods)}, &slowConn{host: 1}
			c.enter(probe)
			if c.enter(flood); !flood.isClosed {
				served++
			}
			if probe.isClosed || served > 2*most {
				t.Fatalf("%d hosts have %d requests, and another host is cut off: %v", floods, served, probe.isClosed)
			}
			c.leave(probe)
		}
	}
}
