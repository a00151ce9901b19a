package p2p

import (
	"testing"
	"time"
)

func TestPeersComeAndGoAndOtherLinksStay(t *testing.T) {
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
