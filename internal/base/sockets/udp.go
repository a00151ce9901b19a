package sockets

import (
	"net"
	"net/netip"
)

// Datagram is the payload of one UDP packet, and the address of its other end.
type Datagram struct {
	Bytes   []byte
	Address netip.AddrPort
}

// UDPNetwork is a Network that also carries datagrams.
type UDPNetwork interface {
	ListenUDP(address string) (UDP, error)
}

// UDP is a socket for datagrams. One goroutine may read while another writes.
type UDP interface {
	// Read waits for at least one datagram. What Read returns is valid until the next Read.
	Read() ([]Datagram, error)
	// Write keeps none of the bytes. A datagram that cannot be sent is lost, like one that the network drops.
	Write([]Datagram)
	Close() error
}

const (
	// MaxDatagram fits the smallest packet that IPv6 allows on a path, and so also the usual tunnels.
	MaxDatagram = 1232
	// receiveBuffer is what we ask of the kernel, which may grant less.
	receiveBuffer = 2 << 20
)

// ListenUDP implements UDPNetwork.
func (tcp) ListenUDP(address string) (UDP, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	_ = conn.(*net.UDPConn).SetReadBuffer(receiveBuffer) // a smaller buffer only loses more of a burst
	return newUDP(conn.(*net.UDPConn))
}
