package web

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

// callers is a server's connections. A stranger is one that has shown no secret.
type callers struct {
	mostStrangers int

	mu        sync.Mutex
	open      map[net.Conn]bool // true for those that we have evicted, and whose requests have not ended
	strangers []stranger        // oldest first
	ofHost    map[string]int
	lingering map[string]int // how many evicted ones each host has
}

func newCallers(mostStrangers int) *callers {
	return &callers{mostStrangers: mostStrangers, open: map[net.Conn]bool{}, ofHost: map[string]int{}, lingering: map[string]int{}}
}

type stranger struct {
	conn net.Conn
	host string
}

// enter counts a new connection. When the strangers are too many, the host with the most loses its oldest one.
// To make the new one wait instead would let idle strangers keep out a probe of health, or the owner's commands.
// A host is refused once its evicted connections take as much room as is left, so it always leaves some for others.
func (c *callers) enter(conn net.Conn) {
	host := hostOf(conn)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lingering[host] >= 2*c.mostStrangers-len(c.open) {
		cutOff(conn)
		return
	}
	c.open[conn], c.strangers = false, append(c.strangers, stranger{conn, host})
	c.ofHost[host]++
	if len(c.strangers) > c.mostStrangers {
		evicted := slices.MaxFunc(c.strangers, func(a, b stranger) int { return c.ofHost[a.host] - c.ofHost[b.host] })
		cutOff(evicted.conn)
		c.removeStranger(evicted.conn)
		c.open[evicted.conn] = true
		c.lingering[evicted.host]++
	}
}

func hostOf(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return host
}

func cutOff(conn net.Conn) {
	if secure, is := conn.(*tls.Conn); is {
		conn = secure.NetConn() // to close TLS would write, and may block
	}
	_ = conn.Close() // it is of no more use either way
}

func (c *callers) welcome(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeStranger(conn)
}

func (c *callers) leave(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open[conn] {
		countDown(c.lingering, hostOf(conn))
	}
	delete(c.open, conn)
	c.removeStranger(conn)
}

func (c *callers) removeStranger(conn net.Conn) {
	at := slices.IndexFunc(c.strangers, func(other stranger) bool { return other.conn == conn })
	if at < 0 {
		return
	}
	countDown(c.ofHost, c.strangers[at].host)
	c.strangers = slices.Delete(c.strangers, at, at+1)
}

func countDown(counts map[string]int, host string) {
	if counts[host]--; counts[host] == 0 {
		delete(counts, host)
	}
}
