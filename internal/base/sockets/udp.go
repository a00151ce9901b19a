package sockets

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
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
	// batchSize is how many datagrams one system call moves at most.
	batchSize = 32
	// receiveBuffer is what we ask of the kernel, which may grant less.
	receiveBuffer = 2 << 20
)

// udp moves many datagrams in one system call, where the system can. The batches of package ipv4 also serve IPv6.
type udp struct {
	*ipv4.PacketConn
	inbound, outbound []ipv4.Message
	read              []Datagram
}

// ListenUDP implements UDPNetwork.
func (tcp) ListenUDP(address string) (UDP, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	_ = conn.(*net.UDPConn).SetReadBuffer(receiveBuffer) // a smaller buffer only loses more of a burst
	u := &udp{PacketConn: ipv4.NewPacketConn(conn)}
	for range batchSize {
		u.inbound = append(u.inbound, ipv4.Message{Buffers: [][]byte{make([]byte, MaxDatagram)}})
		u.outbound = append(u.outbound, ipv4.Message{Buffers: make([][]byte, 1)})
	}
	return u, nil
}

func (u *udp) Read() ([]Datagram, error) {
	count, err := u.ReadBatch(u.inbound, 0)
	if err != nil {
		return nil, err
	}
	u.read = u.read[:0]
	for _, message := range u.inbound[:count] {
		from, _ := message.Addr.(*net.UDPAddr)
		u.read = append(u.read, Datagram{Bytes: message.Buffers[0][:message.N], Address: from.AddrPort()})
	}
	return u.read, nil
}

func (u *udp) Write(datagrams []Datagram) {
	for len(datagrams) > 0 {
		batch := u.outbound[:min(len(datagrams), batchSize)]
		for i := range batch {
			batch[i].Buffers[0] = datagrams[i].Bytes
			batch[i].Addr = net.UDPAddrFromAddrPort(datagrams[i].Address)
		}
		// A batch ends before the first datagram that the system refuses. That one then fails alone, and is skipped.
		sent, _ := u.WriteBatch(batch, 0)
		datagrams = datagrams[max(sent, 1):]
	}
}
