package sockets

import (
	"net"
	"time"
)

// Acks is what the other machine has acknowledged of a stream. Its kernel does that however busy or paused the process is,
// so this tells a broken route from a slow peer, and costs that peer nothing.
type Acks struct {
	Bytes     uint64 // so far
	Owed      bool   // more has been sent
	RoundTrip time.Duration
}

// AcksOf reports false for a stream that cannot tell.
func AcksOf(conn net.Conn) (_ Acks, known bool) {
	switch conn := conn.(type) {
	case *net.TCPConn:
		return tcpAcks(conn)
	case interface{ Acks() Acks }:
		return conn.Acks(), true
	}
	return Acks{}, false
}
