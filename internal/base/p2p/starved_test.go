package p2p

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/memnet"
)

// soughtSince counts the peers that a node has looked for through others.
func (n *node) soughtSince(then time.Time) (count int) {
	for _, p := range n.peers() {
		p.mu.Lock()
		if !p.detour.soughtAt.Before(then) {
			count++
		}
		p.mu.Unlock()
	}
	return count
}

func (n *node) sendToAll(frame string) {
	for id := range n.peers() {
		n.Send(id, []byte(frame))
	}
}

func TestStalledPeersAreNotSought(t *testing.T) {
	t.Parallel()
	inCommittee(t, 8, func(t *testing.T, c *committee) {
		began := time.Now()
		for id := ID(2); id <= 6; id++ {
			host := c.nodes[id].cfg.Sockets.(*memnet.Host)
			host.Freeze()
			time.AfterFunc(realTimeout*3/2, host.Thaw)
		}
		c.nodes[1].sendToAll("vote")
		time.Sleep(time.Minute)
		if sought := c.nodes[1].soughtSince(began); sought > 0 || !c.nodes[2].has("vote") {
			t.Errorf("%d peers were sought, and the vote has come: %v", sought, c.nodes[2].has("vote"))
		}
	})
}

// Short outages of all its routes stand for the queue in an uplink that is too narrow.
func TestSearchesDoNotCrowdACrowdedUplink(t *testing.T) {
	t.Parallel()
	const size, rounds = 25, 10
	inCommittee(t, size, func(t *testing.T, c *committee) {
		sought := 0
		for range rounds {
			began := time.Now()
			for id := ID(2); id <= size; id++ {
				c.cut(1, id, realTimeout/4)
			}
			c.nodes[1].sendToAll("vote")
			time.Sleep(realTimeout)
			sought += c.nodes[1].soughtSince(began)
		}
		if most := rounds * size / 3; sought > most {
			t.Errorf("%d searches, want %d at most", sought, most)
		}
		time.Sleep(longestSeekPause / 2 * realTimeout)
		c.part(1, 2, time.Hour)
		c.nodes[1].Send(2, []byte("a later vote"))
		if time.Sleep(realTimeout / 2); !c.nodes[2].has("a later vote") {
			t.Error("a real cut has found no detour")
		}
	})
}

// fixedAcks is a host whose kernel always says the same of the streams that it has dialled.
type fixedAcks struct {
	*memnet.Host
	acks sockets.Acks
}

type fixedConn struct {
	net.Conn
	acks sockets.Acks
}

func (c fixedConn) Acks() sockets.Acks { return c.acks }

func (h fixedAcks) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := h.Host.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return fixedConn{conn, h.acks}, nil
}

// restartWith has operator 1 dial its peers again, on such a host.
func (c *committee) restartWith(acks sockets.Acks) *node {
	old := c.nodes[1]
	must(0, old.Close())
	fresh := &node{t: old.t, cfg: old.cfg, door: must(old.cfg.Sockets.Listen(":9000"))}
	fresh.cfg.Sockets = fixedAcks{old.cfg.Sockets.(*memnet.Host), acks}
	c.nodes[1] = fresh.run(old.cfg.Peers...)
	time.Sleep(time.Minute)
	return fresh
}

func TestARouteThatBreaksBehindAProxyFindsADetour(t *testing.T) {
	t.Parallel()
	inCommittee(t, 3, func(t *testing.T, c *committee) {
		n := c.restartWith(sockets.Acks{})
		c.part(1, 2, time.Hour)
		n.Send(2, []byte("vote"))
		if time.Sleep(realTimeout * 5 / 2); len(n.Stats().Relayed) != 1 {
			t.Errorf("it has no detour: %+v", n.Stats())
		}
	})
}

func TestAPeerThatAnswersAProbeIsNotSoughtThoughItsStreamIsStuck(t *testing.T) {
	t.Parallel()
	inCommittee(t, 3, func(t *testing.T, c *committee) {
		n, began := c.restartWith(sockets.Acks{Owed: true}), time.Now()
		c.cut(1, 2, time.Millisecond)
		n.Send(2, []byte("vote"))
		if time.Sleep(realTimeout / 2); n.soughtSince(began) > 0 || !c.nodes[2].has("vote") {
			t.Errorf("%d peers were sought, and the vote has come: %v", n.soughtSince(began), c.nodes[2].has("vote"))
		}
	})
}
