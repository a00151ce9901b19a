package p2p

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memnet"
)

// committee is operators that all list each other, in virtual time. They are numbered from 1.
type committee struct {
	world memnet.Network
	nodes map[ID]*node
}

func inCommittee(t *testing.T, size ID, test func(*testing.T, *committee)) {
	synctest.Test(t, func(t *testing.T) {
		c := &committee{nodes: map[ID]*node{}}
		var list []Peer
		for id := ID(1); id <= size; id++ {
			host := c.world.Host(addressOf(id))
			n := &node{t: t, door: must(host.Listen(":9000"))}
			n.cfg = Config{Self: id, Identity: key(id), Timeout: realTimeout, Sockets: host, Fellows: func(ID, int) []ID { return nil }}
			entry := n.entry()
			entry.Budget = Budget{FramesPerSecond: 100, FrameBurst: 800, BytesPerSecond: 2 << 20, ByteBurst: 32 << 20}
			c.nodes[id], list = n, append(list, entry)
		}
		for _, n := range c.nodes {
			n.run(list...)
		}
		time.Sleep(time.Minute)
		test(t, c)
		for _, n := range c.nodes {
			must(0, n.Close())
		}
		time.Sleep(time.Hour)
	})
}

func (c *committee) cut(from, to ID, lasts time.Duration) {
	c.world.Cut(addressOf(from), addressOf(to), time.Now(), time.Now().Add(lasts))
}

func (c *committee) part(a, b ID, lasts time.Duration) {
	c.cut(a, b, lasts)
	c.cut(b, a, lasts)
}

func TestTheFramesThatFindARouteBrokenArriveByADetour(t *testing.T) {
	t.Parallel()
	long := string(make([]byte, MaxFrame))
	for _, ends := range [][2]ID{{1, 2}, {2, 1}} {
		for name, cut := range map[string]func(*committee){
			"both ways": func(c *committee) { c.part(1, 2, time.Minute) },
			"one way":   func(c *committee) { c.cut(1, 2, time.Minute) },
		} {
			t.Run(fmt.Sprint(name, ends), func(t *testing.T) {
				inCommittee(t, 3, func(t *testing.T, c *committee) {
					a, b := c.nodes[ends[0]], c.nodes[ends[1]]
					cut(c)
					a.Send(ends[1], []byte("vote"))
					a.Send(ends[1], []byte(long))
					time.Sleep(realTimeout / 8)
					b.Send(ends[0], []byte("crossing vote"))
					time.Sleep(realTimeout / 4)
					if !b.has("vote") || !b.has(long) || !a.has("crossing vote") {
						t.Errorf("%d and %d frames have arrived", len(b.received()), len(a.received()))
					}
					if relayed := a.Stats().Relayed; !slices.Equal(relayed, ends[1:]) {
						t.Errorf("it reaches %v through others", relayed)
					}
					time.Sleep(4 * time.Minute)
					if s := a.Stats(); s.Linked != 2 || s.Relayed != nil {
						t.Errorf("the direct route is not in use again: %+v", s)
					}
				})
			})
		}
	}
}

func TestAProcessThatStartsBehindABrokenRouteFindsADetour(t *testing.T) {
	t.Parallel()
	inCommittee(t, 3, func(t *testing.T, c *committee) {
		c.part(1, 2, time.Hour)
		old := c.nodes[1]
		must(0, old.Close())
		fresh := &node{t: t, cfg: old.cfg, door: must(old.cfg.Sockets.Listen(":9000"))}
		c.nodes[1] = fresh.run(old.cfg.Peers...)
		time.Sleep(realTimeout + realTimeout/8)
		if linked := fresh.Stats().Linked; linked != 2 {
			t.Errorf("%d peers are linked", linked)
		}
	})
}

func TestADetourOutlivesItsCarriersOneByOne(t *testing.T) {
	t.Parallel()
	inCommittee(t, 12, func(t *testing.T, c *committee) {
		c.part(1, 2, time.Hour)
		for carrier := ID(3); carrier <= 12; carrier++ {
			vote := fmt.Sprint("vote ", carrier)
			c.nodes[1].Send(2, []byte(vote))
			if time.Sleep(realTimeout); !c.nodes[2].has(vote) {
				t.Fatalf("a vote is lost while %d can carry it", carrier)
			}
			must(0, c.nodes[carrier].Close())
			time.Sleep(time.Minute)
		}
	})
}

func TestFalseAlarmsDoNotPutOffTheSearchAfterARealCut(t *testing.T) {
	t.Parallel()
	inCommittee(t, 3, func(t *testing.T, c *committee) {
		host := c.nodes[2].cfg.Sockets.(*memnet.Host)
		for range 20 {
			host.Freeze()
			c.nodes[1].Send(2, []byte("an earlier vote"))
			time.Sleep(realTimeout / 2)
			host.Thaw()
			time.Sleep(realTimeout)
		}
		c.part(1, 2, time.Hour)
		c.nodes[1].Send(2, []byte("vote"))
		if time.Sleep(realTimeout / 2); !c.nodes[2].has("vote") {
			t.Error("the vote has not arrived")
		}
	})
}

func TestAPausedPeerCostsNoDetour(t *testing.T) {
	t.Parallel()
	inCommittee(t, 4, func(t *testing.T, c *committee) {
		host := c.nodes[2].cfg.Sockets.(*memnet.Host)
		host.Freeze()
		c.nodes[1].Send(2, []byte("vote"))
		time.Sleep(realTimeout)
		before := c.nodes[2].linkUps.Load()
		host.Thaw()
		time.Sleep(time.Minute)
		if more := c.nodes[2].linkUps.Load() - before; more > 0 || len(c.nodes[2].received()) != 1 {
			t.Errorf("%d new links, and %d frames", more, len(c.nodes[2].received()))
		}
	})
}

func TestAFloodThroughACarrierCostsItNoLink(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, tunnel.MaxPacket} {
		inCommittee(t, 6, func(t *testing.T, c *committee) {
			carrier, victim := c.nodes[3], c.nodes[2]
			for _, id := range []ID{2, 4, 5, 6} {
				c.part(1, id, time.Hour)
			}
			before := victim.linkUps.Load()
			frame := carriedFrame(tagPassOn, tunnel.Party{Key: victim.self.key}, make([]byte, size))
			for range 150 {
				for i := range ID(27) { // each of three flooders keeps within its own budget
					c.nodes[4+i%3].peers()[3].carry(0, frame)
				}
				time.Sleep(100 * time.Millisecond)
			}
			carrier.Send(2, []byte("its own vote"))
			c.nodes[1].Send(2, []byte("a carried vote"))
			time.Sleep(realTimeout / 2)
			if more := victim.linkUps.Load() - before; more != 1 || len(victim.received()) != 2 {
				t.Errorf("%d new links, and %d votes", more, len(victim.received()))
			}
		})
	}
}

func FuzzCarriedFrame(f *testing.F) {
	f.Add(carriedFrame(tagPassOn, tunnel.Party{Process: 1}, []byte{kindSeek}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		allocation.Check(t, frame, func() {
			if party, packet, ok := splitCarried(frame); ok && !slices.Equal(carriedFrame(frame[0], party, packet), frame) {
				t.Error("it does not come back")
			}
		})
	})
}
