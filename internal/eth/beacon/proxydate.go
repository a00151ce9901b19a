package beacon

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"
)

// A proxy can spoil the Date header in two ways. A cache repeats an old header, and then adds an Age header.
// nginx drops the node's header and writes its own. On the operator's machine, the operator then checks its clock
// against that same clock.

// What is wrong in each case, and what a person should do.
const (
	CachedDateCause = "answers from a cache, so its clock is not read"
	CachedDateCure  = "Have the cache pass /eth/v1/node/syncing through, and add no Age header."

	ReplacedDateCause = "is behind an nginx on this machine, which puts this machine's time in the Date header, " +
		"so the node cannot check our clock"
	ReplacedDateCure = "In nginx, set `proxy_pass_header Date;`. " +
		"Over https we cannot see that setting, so the warning stays."
)

// isCached reports whether an answer has come through a cache.
func isCached(header http.Header) bool { return len(header.Values("Age")) > 0 }

// isFresh reports whether the node has given an answer within the last second.
// Some caches, such as Varnish, write "Age: 0" even on an answer that they only pass through.
func isFresh(header http.Header) bool { return !isCached(header) || header.Get("Age") == "0" }

// isNginx reports whether nginx, or its fork OpenResty, has sent an answer.
func isNginx(header http.Header) bool {
	server := strings.ToLower(header.Get("Server"))
	return strings.HasPrefix(server, "nginx") || strings.HasPrefix(server, "openresty")
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// watchDials returns a dial function that notes whether the node's address is on this machine.
func (n *node) watchDials(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		local := endsOnThisMachine(conn)
		n.update(func(h *health) { h.local = local })
		if !local {
			return conn, nil
		}
		return &localConn{Conn: conn, node: n}, nil
	}
}

func endsOnThisMachine(conn net.Conn) bool {
	here, _ := netip.ParseAddrPort(conn.LocalAddr().String())
	there, err := netip.ParseAddrPort(conn.RemoteAddr().String())
	return err == nil && (there.Addr().IsLoopback() || there.Addr() == here.Addr())
}

// localConn looks at the order of the headers in a connection's first answer, which net/http does not keep.
// nginx writes its own Date before Connection, and the headers that it passes on after Connection.
type localConn struct {
	net.Conn
	node   *node
	looked bool
}

func (c *localConn) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p)
	if !c.looked && count > 0 {
		c.looked = true
		head, _, _ := bytes.Cut(bytes.ToLower(p[:count]), []byte("\r\n\r\n"))
		_, afterConnection, _ := bytes.Cut(head, []byte("\r\nconnection:"))
		passed := bytes.Contains(afterConnection, []byte("\r\ndate:"))
		c.node.update(func(h *health) { h.datePassedOn = passed })
	}
	return count, err
}
