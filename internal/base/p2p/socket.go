package p2p

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

// socket is the TCP connection under a link.
type socket struct {
	*net.TCPConn
	trusted       bool
	readUntrusted int // bytes read before it was trusted
}

func (s *socket) Read(b []byte) (int, error) {
	if s.trusted {
		return s.TCPConn.Read(b)
	}
	if s.readUntrusted == handshakeBytes {
		return 0, errors.New("the handshake is too long")
	}
	n, err := s.TCPConn.Read(b[:min(len(b), handshakeBytes-s.readUntrusted)])
	s.readUntrusted += n
	return n, err
}

// hangUp never blocks, unlike closing the TLS connection, which writes.
func (s *socket) hangUp() { _ = s.Close() }

func (s *socket) remote() netip.Addr {
	address, _ := s.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr().Unmap()
}

// trust lifts the limits of the handshake.
func (s *socket) trust() error {
	s.trusted = true
	return errors.Join(
		s.SetDeadline(time.Time{}),
		s.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: jitter(keepAliveIdle), Interval: 15 * time.Second, Count: 2}),
	)
}
