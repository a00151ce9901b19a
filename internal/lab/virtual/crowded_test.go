package virtual_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// crowdedNetwork holds up each handshake of a link, so that none earns the dialler any credit.
type crowdedNetwork struct {
	sockets.Network
	sockets.UDPNetwork
}

type crowdedConn struct {
	net.Conn
	await func()
}

func (c crowdedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := c.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return crowdedConn{conn, sync.OnceFunc(func() { time.Sleep(500 * time.Millisecond) })}, nil
}

func (c crowdedConn) Write(b []byte) (int, error) {
	c.await()
	return c.Conn.Write(b)
}

// crowdIf gives a crowded network to each operator that starts while a flag is set.
func crowdIf(crowded *atomic.Bool) func(*virtual.Network) {
	return func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Seams = func(seams *operator.Seams) {
				open := seams.Links
				seams.Links = func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
					if crowded.Load() {
						cfg.Sockets = crowdedNetwork{cfg.Sockets, cfg.Sockets.(sockets.UDPNetwork)}
					}
					return open(cfg, handler)
				}
			}
		}
	}
}

// All lose their keepers just before an epoch ends. Their plans for the next then wait for views and clocks, by links
// that come up only as duties need them.
func TestAPoolThatRestartsOnACrowdedNetworkLosesOnlyThatSlot(t *testing.T) {
	t.Parallel()
	var crowded atomic.Bool
	options := virtual.Options{Scenario: `{operators: 22, validators: 160, slots: 40, slots_per_epoch: 32, events: [{at: 29.08, for: 0.4, who: all, do: kill}]}`}
	options.Before = crowdIf(&crowded)
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(29)
		crowded.Store(true)
		n.RunTo(32.5)
		lacking := 0
		for _, o := range n.Operators() {
			lacking += len(o.Status().Links.Unlinked)
		}
		if n.T.Logf("%d links' ends are lacking as the epoch begins", lacking); lacking == 0 {
			n.T.Error("so the test shows nothing")
		}
		n.ExpectAllLanded(30, 40)
	})
}

// A member votes only once its peers have told their clocks, so no waiting frame calls for those links.
func TestLinksComeUpForADutyWhoseListArrivesInItsOwnSlot(t *testing.T) {
	t.Parallel()
	var crowded atomic.Bool
	options := virtual.Options{
		Scenario: `{operators: 22, validators: 160, slots: 8, slots_per_epoch: 32, proposal_share: 0, events: [{at: 5.08, for: 0.4, who: all, do: kill}]}`,
		Before:   crowdIf(&crowded),
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(5.2)
		crowded.Store(true)
		answer := make(chan struct{})
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.On("/duties/attester", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				<-answer
				next.ServeHTTP(w, r)
			}))
		}
		n.RunTo(6.02)
		close(answer)
		n.ExpectAllLanded(6, 8)
	})
}
