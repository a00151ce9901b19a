// Package sockets is the seam between a process and its network. The lab replaces the network with one in memory.
package sockets

import (
	"context"
	"net"
	"net/http"
)

// Network opens streams to and from host:port addresses.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the system's network.
var TCP Network = tcp{}

type tcp struct{}

func (tcp) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1} // a server that needs keep-alives sets them for each connection
	config.SetMultipathTCP(false)             // the timeouts of the links are options of plain TCP
	return config.Listen(context.Background(), "tcp", address)
}

func (tcp) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Transport returns an HTTP transport that dials over a network, and uses no proxy.
func Transport(network Network) *http.Transport {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) }
	return &http.Transport{DialContext: dial}
}
