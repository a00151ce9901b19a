package ledger

import (
	"context"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/memnet"
)

// connected gives each node an address of its own, by which a wallet tells it from the others.
var connected atomic.Uint32

// Connect returns a client of one node, over a network in memory that lasts until ctx ends.
// It is for tests that have no simulated beacon chain.
func (l *Ledger) Connect(ctx context.Context, node uint32) *execution.Client {
	return Connect(ctx, l.cfg.ChainID, l.Node(node))
}

// Connect is Ledger.Connect for any handler, such as middleware before a node.
func Connect(ctx context.Context, chainID uint64, node http.Handler) *execution.Client {
	at := netip.AddrPortFrom(netip.MustParseAddr("10.0.0.1"), uint16(1024+connected.Add(1)%60_000))
	host := new(memnet.Network).Host(at.Addr())
	listener, err := host.Listen(at.String())
	if err != nil {
		panic(err) // the network is new
	}
	server := &http.Server{Handler: node, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // ends with the host
	context.AfterFunc(ctx, host.Close)
	client, err := execution.New("http://"+at.String(), execution.Config{
		ChainID: func(context.Context, duty.Network) (uint64, error) { return chainID, nil },
		Sockets: host,
	})
	if err != nil {
		panic(err) // the URL is well-formed
	}
	return client
}
