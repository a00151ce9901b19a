//go:build !linux

package sockets

import "net"

func tcpAcks(*net.TCPConn) (_ Acks, known bool) { return Acks{}, false }
