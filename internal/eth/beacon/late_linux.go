package beacon

import (
	"net"
	"time"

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

// sendForAtMost has the kernel end conn once what is written has gone unacknowledged for so long.
func sendForAtMost(conn *net.TCPConn, left time.Duration) {
	milliseconds := 0 // the kernel's own limit, which is some minutes
	if left < time.Hour {
		milliseconds = int(left.Milliseconds()) + 1
	}
	if raw, err := conn.SyscallConn(); err == nil { // each step fails only if the write will too
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, milliseconds)
		})
	}
}
