package interop

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

// relayHost is the only address that a lagging node may talk to. Otherwise the node finds the way around its relay.
const relayHost = "127.0.0.2"

// A lag says how late a node hears the chain.
type lag struct {
	least  time.Duration
	jitter time.Duration // the most that is added, by a draw for each slot
	seed   uint64        // two lags with one seed have the same draws
}

func (l lag) in(slot uint64) time.Duration {
	draw := rand.New(rand.NewPCG(l.seed, slot)).Float64()
	return l.least + time.Duration(draw*float64(l.jitter))
}

// startLaggingNode starts a node whose only peer can be the home node.
// All that it hears comes late, and what it says does not.
func (n *network) startLaggingNode(ctx context.Context, name string, l lag) (laggingNode, error) {
	door := n.site.nextPort()
	listener, err := net.Listen("tcp", net.JoinHostPort(relayHost, string(door)))
	if err != nil {
		return laggingNode{}, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	lagNow := func() time.Duration { return l.in(uint64(max(time.Since(n.genesis), 0) / n.slot)) }
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(ctx, caller, n.home.gossip.address(), lagNow)
		}
	}()
	started, err := n.startNode(ctx, name, hearAll, "--p2p-allowlist="+relayHost+"/32")
	return laggingNode{started, door}, err
}

// A laggingNode reaches the home node through the relay at its door.
type laggingNode struct {
	node
	door port
}

// callHome connects the node, until its next start. With the flag --peer, it would refuse the home node's mesh, and
// fetch blocks at a heartbeat of 700 ms.
func (l laggingNode) callHome(ctx context.Context) error {
	peer := fmt.Appendf(nil, `{"addr": %q}`, homeAddress(relayHost, l.door))
	_, err := fetch(ctx, http.MethodPost, l.api.url()+"/prysm/v1/node/trusted_peers", peer)
	return err
}

// relay connects a caller to an address, and holds back each answer for the lag at which it came. The order is kept.
func relay(ctx context.Context, caller net.Conn, address string, lagNow func() time.Duration) {
	defer func() { _ = caller.Close() }()
	called, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(called, caller)
		_ = called.Close()
	}()

	type chunk struct {
		bytes []byte
		due   time.Time
	}
	underWay := make(chan chunk, 1<<14)
	go func() {
		defer close(underWay)
		buffer := make([]byte, 1<<16)
		for {
			size, err := called.Read(buffer)
			if err != nil {
				return
			}
			underWay <- chunk{bytes: append([]byte(nil), buffer[:size]...), due: time.Now().Add(lagNow())}
		}
	}()
	// After an error the loop still drains the channel, until the reader above sees the closed connection.
	for next := range underWay {
		_ = machine.SleepUntil(ctx, next.due)
		_, _ = caller.Write(next.bytes)
	}
}
