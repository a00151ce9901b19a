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
	open      int        // also counts those that we have cut off, until their requests have ended
	strangers []stranger // oldest first
	ofHost    map[string]int
}

type stranger struct {
	conn net.Conn
	host string
}

// enter counts a new connection. When the strangers are too many, the host with the most loses its oldest one.
// To make the new one wait instead would let idle strangers keep out a probe of health, or the owner's commands.
func (c *callers) enter(conn net.Conn) {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open++; c.open > 2*c.mostStrangers {
		cutOff(conn)
		return
	}
	c.strangers = append(c.strangers, stranger{conn, host})
	c.ofHost[host]++
	if len(c.strangers) > c.mostStrangers {
		evicted := slices.MaxFunc(c.strangers, func(a, b stranger) int { return c.ofHost[a.host] - c.ofHost[b.host] })
		cutOff(evicted.conn)
		c.removeStranger(evicted.conn)
	}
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
	c.open--
	c.removeStranger(conn)
}

func (c *callers) removeStranger(conn net.Conn) {
	at := slices.IndexFunc(c.strangers, func(other stranger) bool { return other.conn == conn })
	if at < 0 {
		return
	}
	host := c.strangers[at].host
	c.strangers = slices.Delete(c.strangers, at, at+1)
	if c.ofHost[host]--; c.ofHost[host] == 0 {
		delete(c.ofHost, host)
	}
}
