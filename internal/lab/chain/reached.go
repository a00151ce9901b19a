package chain

import (
	"context"
	"net"
	"net/http"
	"time"
)

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// reachedAt returns when the last byte came of a request that has been read. It asks the kernel where it can, since a
// chain that is short of cores reads a timely request late.
func reachedAt(r *http.Request) time.Time {
	now := time.Now()
	if tcp, isTCP := r.Context().Value(connKey{}).(*net.TCPConn); isTCP && r.Method == http.MethodPost {
		return now.Add(-sinceLastData(tcp))
	}
	return now
}
