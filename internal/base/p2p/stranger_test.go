package p2p

import (
	"net"
	"testing"
	"time"
)

func TestOneStrangerCannotShutOutANewClient(t *testing.T) {
	n := hostOfSeven(t)
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	go func() {
		for t.Context().Err() == nil {
			if conn, err := stranger.Dial("tcp", n.address()); err == nil {
				_ = clientHello(n.cfg.Network).write(conn)
				_, _ = readHello(conn, n.cfg.Network)
				_ = conn.Close()
			}
			time.Sleep(time.Millisecond)
		}
	}()
	time.Sleep(time.Second)
	if _, err := n.callAs(7); err != nil {
		t.Errorf("one stranger, with no key and no TLS: %v", err)
	}
}
