package p2p

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/memnet"
)

const realTimeout = 2 * time.Second

// countingHost counts the calls that it makes.
type countingHost struct {
	*memnet.Host
	calls atomic.Int64
}

func (h *countingHost) Dial(ctx context.Context, address string) (net.Conn, error) {
	h.calls.Add(1)
	return h.Host.Dial(ctx, address)
}

// crowd is one caller and its peers, in virtual time. No peer can call back, and at first none answers.
type crowd struct {
	*node
	world memnet.Network
	host  *countingHost
	list  []Peer
}

func addressOf(id ID) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(id >> 8), byte(id)}) }

func (c *crowd) newNode(t testing.TB, id ID) *node {
	host := c.world.Host(addressOf(id))
	n := &node{t: t, door: must(host.Listen(fmt.Sprint(addressOf(id), ":9000")))}
	n.cfg = Config{Self: id, Identity: key(id), Timeout: realTimeout, Sockets: host}
	return n
}

func newCrowd(t testing.TB) *crowd {
	c := new(crowd)
	c.node = c.newNode(t, 1)
	c.host = &countingHost{Host: c.world.Host(addressOf(1))}
	c.cfg.Sockets = c.host
	c.run()
	return c
}

func (c *crowd) addSilentPeers(t *testing.T, first, last ID) {
	caller := listed(1, nowhere)
	caller.Passive = true
	for id := first; id <= last; id++ {
		c.world.Shut(addressOf(id), true)
		c.list = append(c.list, c.newNode(t, id).run(caller).entry())
	}
	if err := c.SetPeers(c.list); err != nil {
		t.Fatal(err)
	}
}

func TestManySilentPeersAreCalledSeldomAndRelinkedAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers = 200
		c := newCrowd(t)
		c.addSilentPeers(t, 2, peers+1)
		time.Sleep(time.Minute)
		if calls := c.host.calls.Load(); calls > 4*peers {
			t.Errorf("%d silent peers got %d calls in a minute", peers, calls)
		}

		for _, p := range c.list {
			c.world.Shut(addressOf(p.ID), false)
		}
		time.Sleep(5 * realTimeout / 2) // a call under way, and the longest pause after it
		if linked := c.Stats().Linked; linked != peers {
			t.Errorf("%d of %d peers are linked again", linked, peers)
		}
	})
}

func TestLongDeadPeersDoNotHoldUpOneThatWasBrieflySilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const brief = 202
		c := newCrowd(t)
		c.addSilentPeers(t, 2, brief-1)
		time.Sleep(3 * time.Minute)
		c.addSilentPeers(t, brief, brief)
		time.Sleep(3 * realTimeout)
		c.world.Shut(addressOf(brief), false)
		time.Sleep(5 * realTimeout / 2)
		if c.Stats().Linked != 1 {
			t.Error("the peer is not linked again")
		}
	})
}
