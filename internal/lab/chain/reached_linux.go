package chain

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// sinceLastData returns zero for a connection that is closed.
func sinceLastData(tcp *net.TCPConn) (since time.Duration) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				since = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return since
}
