//go:build !linux

package p2p

import (
	"net"
	"time"
)

// setUserTimeout needs Linux. Elsewhere the pings alone find dead links.
func setUserTimeout(*net.TCPConn, time.Duration) error { return nil }
