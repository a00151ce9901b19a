//go:build !linux

package beacon

import (
	"net"
	"time"
)

// hasUnacknowledged needs Linux. Elsewhere we must assume so, and wait for no answer after a deadline.
func hasUnacknowledged(*net.TCPConn) bool { return true }

// sendForAtMost needs Linux too.
func sendForAtMost(*net.TCPConn, time.Duration) {}
