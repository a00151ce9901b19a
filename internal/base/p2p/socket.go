package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// socket is the connection under a link. It is TCP, unless it is forwarded or in the lab.
type socket struct {
	net.Conn
	relayed       bool // it is a tunnel
	isDetour      bool // a tunnel through fellows' links
	trusted       bool
	doubtful      bool // its knock may be a repeat, and its caller has not confirmed it yet
	repeated      bool // it is doubtful, and its knock seems to have come before
	readUntrusted int  // bytes read before it was trusted

	closed atomic.Bool
	cancel atomic.Pointer[context.CancelFunc]
}

func (s *socket) Read(b []byte) (int, error) {
	if s.trusted {
		return s.Conn.Read(b)
	}
	if s.readUntrusted == handshakeBytes {
		return 0, errors.New("the handshake is too long")
	}
	n, err := s.Conn.Read(b[:min(len(b), handshakeBytes-s.readUntrusted)])
	s.readUntrusted += n
	return n, err
}

// hangUp never blocks, unlike closing the TLS connection, which writes.
func (s *socket) hangUp() { _ = s.Close() }

// Close implements net.Conn.
func (s *socket) Close() error {
	s.closed.Store(true)
	if cancel := s.cancel.Load(); cancel != nil {
		(*cancel)()
	}
	return s.Conn.Close()
}

// UntilHangUp returns a context that ends when we hang up on a client, as to make room for another.
// Whoever serves the client may call it once.
func UntilHangUp(parent context.Context, client *tls.Conn) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	if s, isOurs := client.NetConn().(*socket); isOurs {
		if s.cancel.Store(&cancel); s.closed.Load() {
			cancel()
		}
	}
	return ctx, cancel
}

// origin is what a room is fair to: the caller's host, or the key that has opened its tunnel.
func (s *socket) origin() any {
	if way := wayOf(s.RemoteAddr()); way != nil {
		return string(way)
	}
	return s.remote()
}

func (s *socket) remote() netip.Addr {
	address, _ := s.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr().Unmap()
}

// setKeepAlive has the kernel probe the connection while it is idle.
func (s *socket) setKeepAlive(config net.KeepAliveConfig) error {
	tcp, isTCP := s.Conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	return tcp.SetKeepAliveConfig(config)
}

// setUserTimeout has the kernel end the connection once sent data has waited for d.
func (s *socket) setUserTimeout(d time.Duration) error {
	tcp, isTCP := s.Conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	return setUserTimeout(tcp, d)
}

// trust lifts the limits of the handshake.
func (s *socket) trust() error {
	s.trusted = true
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: jitter(keepAliveIdle), Interval: 15 * time.Second, Count: 4}
	return errors.Join(s.SetDeadline(time.Time{}), s.setKeepAlive(keepAlive))
}
