package sockets

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func tcpAcks(conn *net.TCPConn) (acks Acks, known bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return Acks{}, false
	}
	_ = raw.Control(func(fd uintptr) { // fails only on a closed socket
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// A packet that our own firewall drops is never sent. Behind a full window, the other machine is there.
			owed := info.Unacked > 0 || info.Notsent_bytes > 0 && info.Snd_wnd > 0
			acks = Acks{Bytes: info.Bytes_acked, Owed: owed, RoundTrip: time.Duration(info.Rtt) * time.Microsecond}
			known = info.Bytes_acked > 0 // some sandboxes count none
		}
	})
	return acks, known
}
