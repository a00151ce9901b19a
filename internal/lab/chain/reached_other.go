//go:build !linux

package chain

import (
	"net"
	"time"
)

func sinceLastData(*net.TCPConn) time.Duration { return 0 }
