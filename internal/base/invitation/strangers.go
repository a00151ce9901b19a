package invitation

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// maxStrangers is below maxCallers, so that strangers can never keep the desk from taking one more connection.
const maxStrangers = maxCallers / 2

// strangers is the callers that have not shown the link yet. When they are too many, the host with the most loses its
// oldest connection.
type strangers struct {
	mu     sync.Mutex
	conns  []stranger // oldest first
	ofHost map[string]int
}

type stranger struct {
	conn net.Conn
	host string
}

type connKey struct{}

// enter is the ConnContext of the desk's server.
func (s *strangers) enter(ctx context.Context, conn net.Conn) context.Context {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = append(s.conns, stranger{conn, host})
	s.ofHost[host]++
	if len(s.conns) > maxStrangers {
		evicted := slices.MaxFunc(s.conns, func(a, b stranger) int { return s.ofHost[a.host] - s.ofHost[b.host] })
		_ = evicted.conn.(*tls.Conn).NetConn().Close() // to close TLS would write, and may block
		s.remove(evicted.conn)
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// follow is the ConnState of the desk's server.
func (s *strangers) follow(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		s.leave(conn)
	}
}

// welcome takes out the caller of a request that has shown the link.
func (s *strangers) welcome(r *http.Request) { s.leave(r.Context().Value(connKey{}).(net.Conn)) }

func (s *strangers) leave(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(conn)
}

func (s *strangers) remove(conn net.Conn) {
	at := slices.IndexFunc(s.conns, func(other stranger) bool { return other.conn == conn })
	if at < 0 {
		return
	}
	host := s.conns[at].host
	s.conns = slices.Delete(s.conns, at, at+1)
	if s.ofHost[host]--; s.ofHost[host] == 0 {
		delete(s.ofHost, host)
	}
}
