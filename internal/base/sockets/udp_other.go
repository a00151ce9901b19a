//go:build !linux

package sockets

import "net"

// udp moves one datagram in each system call.
type udp struct {
	*net.UDPConn
	buffer [MaxDatagram]byte
}

func newUDP(conn *net.UDPConn) (UDP, error) { return &udp{UDPConn: conn}, nil }

func (u *udp) Read() ([]Datagram, error) {
	size, from, err := u.ReadFromUDPAddrPort(u.buffer[:])
	if err != nil {
		return nil, err
	}
	return []Datagram{{Bytes: u.buffer[:size], Address: from}}, nil
}

func (u *udp) Write(datagrams []Datagram) {
	for _, d := range datagrams {
		_, _ = u.WriteToUDPAddrPort(d.Bytes, d.Address)
	}
}
