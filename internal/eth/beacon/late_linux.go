package beacon

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasUnacknowledged reports whether the kernel may still send something that was written to conn.
func hasUnacknowledged(conn *net.TCPConn) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	held := false // as it stays if conn is closed
	_ = raw.Control(func(fd uintptr) {
		count, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		held = err != nil || count > 0
	})
	return held
}
