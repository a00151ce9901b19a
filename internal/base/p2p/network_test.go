package p2p

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	a.cfg.Timeout = time.Minute // nothing grows old on a busy machine
	join(a, b)
	var want [][]byte
	sizes := slices.Concat([]int{0, 1, MaxFrame - 1}, slices.Repeat([]int{MaxFrame}, 300), []int{7})
	for size := recordSize - 9; size < recordSize+2; size++ {
		sizes = append(sizes, size, 0)
	}
	for _, size := range sizes {
		frame := make([]byte, size)
		must(rand.Read(frame))
		want = append(want, frame)
		a.Send(2, frame)
	}
	eventually(t, "all arrive", func() bool { return len(b.received()) == len(want) })
	if !slices.EqualFunc(b.received(), want, bytes.Equal) {
		t.Error("the frames changed on their way")
	}
}

func TestOversizeFrameIsSkipped(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	a.cfg.Timeout = time.Minute
	join(a, b)
	a.Send(2, make([]byte, MaxFrame+1))
	a.Send(2, []byte("next"))
	b.awaitFrame("next")
	if got, s := len(b.received()), b.Stats(); got != 1 || s.Oversize != 1 {
		t.Errorf("%d frames, %d oversize; want one of each", got, s.Oversize)
	}
}

func TestCrossedDialsLeaveOneLinkAndLoseNothing(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	const count, frames = 8, 300
	var nodes []*node
	var peers []Peer
	for id := range ID(count) {
		n := newNode(t, id)
		n.cfg.Timeout = time.Minute
		nodes, peers = append(nodes, n), append(peers, n.entry())
	}
	for _, n := range nodes {
		n.run(peers...)
	}
	for i := range frames {
		for _, n := range nodes {
			for _, p := range peers {
				if p.ID != n.cfg.Self {
					n.Send(p.ID, []byte{byte(n.cfg.Self), byte(i >> 8), byte(i)})
				}
			}
		}
		time.Sleep(100 * time.Microsecond) // so that frames are under way as links are retired
	}
	for _, n := range nodes {
		eventually(t, "all arrive", func() bool { return len(n.received()) >= (count-1)*frames })
		distinct := map[string]bool{}
		for _, frame := range n.received() {
			distinct[string(frame)] = true
		}
		if len(distinct) != len(n.received()) {
			t.Error("a frame came twice")
		}
		for id := range n.peers() {
			eventually(t, "one link is left", func() bool { return len(n.linksTo(id)) == 1 })
		}
	}
}

func TestReplacingALiveLinkLosesNothing(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	for _, ids := range [][2]ID{{1, 2}, {2, 1}} {
		a, b := newNode(t, ids[0]), newNode(t, ids[1])
		a.cfg.Timeout, b.cfg.Timeout = time.Minute, time.Minute
		join(a, b)
		sent := 0
		eventually(t, "several links have replaced each other", func() bool {
			for range 20 {
				a.Send(ids[1], make([]byte, 1000))
				b.Send(ids[0], make([]byte, 1000))
				sent++
			}
			if len(a.linksTo(ids[1])) == 1 && len(b.linksTo(ids[0])) == 1 {
				s := &socket{Conn: must(net.Dial("tcp", b.address()))}
				exchange := &proofs{conn: s, identity: a.identity, own: a.self}
				claimed := must(exchange.knock(b.entry().Identity))
				p, conn := a.peers()[ids[1]], tls.Client(s, a.tls)
				if exchange.awaitAnswer() == nil && exchange.prove(stepConfirmation) == nil && repeatHellos(conn, a.self, claimed) == nil {
					must(0, p.attach(s, conn, claimed))
				}
			}
			return a.linkUps.Load() > 5
		})
		eventually(t, "all arrive", func() bool { return len(a.received()) == sent && len(b.received()) == sent })
	}
}

func TestFramesWaitBrieflyForALink(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	a.cfg.Timeout = 2 * time.Second
	a.run(listed(2, nowhere))
	a.Send(2, []byte("stale"))
	a.Send(3, []byte("for nobody"))
	time.Sleep(a.cfg.Timeout)
	a.Send(2, []byte("fresh"))
	b.run(a.entry()).awaitFrame("fresh")
	if s := a.Stats(); b.has("stale") || s.Dropped != 2 {
		t.Errorf("stale frame delivered: %v; dropped %d, want 2", b.has("stale"), s.Dropped)
	}
}

func TestStuckPeerHoldsUpNobodyAndItsQueueIsBounded(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, stuck, healthy := newNode(t, 1), newNode(t, 2), newNode(t, 3)
	a.cfg.Timeout = time.Minute
	stuck.onFrame = func(ID, []byte) { <-t.Context().Done() }
	stuck.run(listed(1, nowhere))
	healthy.run(listed(1, nowhere))
	a.run(stuck.entry(), healthy.entry()).awaitLinks(2)
	for _, frame := range [][]byte{make([]byte, MaxFrame), make([]byte, recordSize)} {
		before := a.Stats().Dropped
		for range 2000 {
			a.Send(2, frame)
		}
		if dropped := a.Stats().Dropped - before; dropped < 1000 || dropped > 1800 {
			t.Errorf("dropped %d of 2000 frames of %d bytes", dropped, len(frame))
		}
	}
	a.Send(3, []byte("unhindered"))
	healthy.awaitFrame("unhindered")
}

func TestBurstOverBudgetIsSlowedAndArrivesWhole(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	for name, budget := range map[string]Budget{
		"frames": {FramesPerSecond: 100, FrameBurst: 10},
		"bytes":  {BytesPerSecond: 10_000, ByteBurst: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := newNode(t, 1), newNode(t, 2)
			a.cfg.Timeout = time.Minute
			b.cfg.Timeout = time.Minute
			limited := listed(1, nowhere)
			limited.Budget = budget
			a.run(b.run(limited).entry())
			began := time.Now()
			for i := range 60 {
				a.Send(2, binary.BigEndian.AppendUint32(make([]byte, 96), uint32(i)))
			}
			eventually(t, "all arrive", func() bool { return len(b.received()) == 60 })
			if took := time.Since(began); took < 490*time.Millisecond {
				t.Errorf("half a second's budget was read in %v", took)
			}
		})
	}
}

func TestOnlyAnUnbrokenFloodExhaustsABudget(t *testing.T) {
	const timeout = time.Second
	for name, c := range map[string]struct {
		frames    int // in each burst
		pause     time.Duration
		exhausted bool
	}{
		"at the full rate":               {1, 10 * time.Millisecond, false},
		"bursts just within the timeout": {105, timeout / 10, false},
		"bursts just beyond the timeout": {115, timeout / 10, true},
		"bursts with too short a breath": {105, timeout / 100, true},
	} {
		b, now, exhausted := bucket{perSecond: 100, burst: 10}, time.Unix(0, 0), false
		for range 500 {
			for range c.frames {
				now = now.Add(b.charge(now, 1))
				exhausted = b.exhaustedFor(timeout) || exhausted
			}
			now = now.Add(c.pause)
		}
		if exhausted != c.exhausted {
			t.Errorf("%s: exhausted is %v", name, exhausted)
		}
	}
}

func TestFloodLeavesNoBacklog(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	limited := listed(1, nowhere)
	limited.Budget = Budget{FramesPerSecond: 20, FrameBurst: 10}
	a.run(b.run(limited).entry())
	a.reach(b, "before")
	for range 10_000 { // over eight minutes' budget
		a.Send(2, []byte("flood"))
	}
	a.reach(b, "after")
}

func TestOpenExplainsBadConfig(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"private key":   func(c *Config) { c.Identity = nil },
		"timeout":       func(c *Config) { c.Timeout = 0 },
		"listed twice":  func(c *Config) { c.Peers = append(c.Peers, c.Peers...) },
		"public key":    func(c *Config) { c.Peers[0].Identity = nil },
		"host:port":     func(c *Config) { c.Peers[0].Address = "nowhere" },
		"cannot listen": func(c *Config) { c.Listen = "nowhere" },
	} {
		cfg := Config{Self: 1, Identity: key(1), Listen: "127.0.0.1:0", Timeout: time.Second, Peers: []Peer{listed(2, nowhere)}}
		spoil(&cfg)
		if _, err := Open(cfg, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}
