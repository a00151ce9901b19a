package p2p

import (
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestPeersComeAndGoAndOtherLinksStay(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b, c := newNode(t, 1), newNode(t, 2), newNode(t, 3).run(listed(1, nowhere))
	a.cfg.Timeout, b.cfg.Timeout = time.Second, time.Second
	join(a, b)
	kept := a.linksTo(2)[0]

	must(0, a.SetPeers([]Peer{b.entry(), listed(3, nowhere)}))
	must(0, a.SetPeers([]Peer{b.entry(), c.entry()}))
	a.awaitLinks(2)
	a.reach(c, "welcome")
	if a.SetPeers([]Peer{listed(3, "no port")}) == nil || a.Stats().Peers != 2 {
		t.Error("a faulty list was taken")
	}

	impostor := c.entry()
	impostor.Identity = listed(9, "").Identity
	must(0, a.SetPeers([]Peer{b.entry(), impostor}))
	c.awaitLinks(0)
	a.awaitLog("identity key of operator 3")

	must(0, a.SetPeers([]Peer{b.entry()}))
	must(0, c.SetPeers([]Peer{a.entry()}))
	a.awaitLog("3 is not among our peers")
	if links := a.linksTo(2); len(links) != 1 || links[0] != kept {
		t.Error("the link to the peer that stayed was replaced")
	}
}

func TestPassivePeerIsDialledOnlyForAFrame(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b, c := newNode(t, 1), newNode(t, 2), newNode(t, 3)
	passive := func(n *node) Peer {
		p := n.entry()
		p.Passive = true
		return p
	}
	b.run(passive(a))
	a.run(passive(b), passive(c))
	c.run(a.entry()).awaitLinks(1)
	time.Sleep(2 * testTimeout)
	if b.linkUps.Load() != 0 {
		t.Error("dialled with nothing to send")
	}
	a.reach(b, "news")
	if s := a.Stats(); s.Peers != 0 || s.Linked != 0 {
		t.Errorf("passive peers are counted: %+v", s)
	}
}

// Operators of two pools can have the same id. We then give one of them another, which that one never learns.
func TestTwoPeersThatClaimOneIDAreBothLinked(t *testing.T) {
	tier.RealTime(t)
	const alias = 1000
	we, first, second := newNode(t, 1), newNode(t, 2), newNode(t, 3)
	second.cfg.Self = 2
	var senders sync.Map
	we.onFrame = func(from ID, frame []byte) { senders.Store(string(frame), from) }
	we.run(first.entry(), Peer{ID: alias, Address: second.address(), Identity: listed(3, "").Identity})
	first.run(we.entry())
	second.run(we.entry())
	for name, want := range map[string]ID{"first": 2, "second": alias} {
		eventually(t, "the "+name+" peer's frame arrives", func() bool {
			first.Send(1, []byte("first"))
			second.Send(1, []byte("second"))
			from, arrived := senders.Load(name)
			return arrived && from == want
		})
	}
}
