package p2p

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/memnet"
)

func TestAmongThousandsOfSilentPeersEachThatIsNeededIsLinkedInTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers, needed, unneeded, wanted = 10_000, 64, 66, 67
		c := newCrowd(t)
		for id := ID(100); id < peers+100; id++ {
			c.world.Shut(addressOf(id), true)
			c.list = append(c.list, listed(id, addressOf(id).String()+":9000"))
		}
		must(0, c.SetPeers(c.list))
		synctest.Wait()
		c.addSilentPeers(t, 2, wanted)
		began := time.Now()
		for id := ID(2); id <= wanted; id++ {
			c.world.Shut(addressOf(id), false)
		}
		for id := ID(2); id < needed+2; id++ {
			c.Need(id, began.Add(time.Hour))
			c.Need(id, began.Add(time.Duration(id)*time.Second/2))
		}
		c.Send(wanted, []byte("vote"))
		if time.Sleep(beat + beat/2); c.VersionOf(wanted) == 0 || c.VersionOf(needed+1) != 0 {
			t.Errorf("after one beat, %d peers are linked, and not the most urgent one", c.Stats().Linked)
		}
		for id := ID(2); id < needed+2; id++ {
			if time.Sleep(time.Until(began.Add(time.Duration(id) * time.Second / 3))); c.VersionOf(id) == 0 {
				t.Errorf("peer %d has no link after two thirds of its time", id)
			}
		}
		if time.Sleep(time.Until(began.Add(time.Minute))); c.VersionOf(unneeded) == 0 {
			t.Errorf("silent peers have held another up for a minute, in %d calls", c.host.calls.Load())
		}
		must(0, c.Close())
		time.Sleep(time.Minute)
	})
}

func TestAFrameOutlastsTheWaitForItsPeersFirstDial(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		for id := range ID(2 * int(realTimeout/beat) * mostBatch) {
			c.dialler.add(&ticket{peer: 100 + id, begin: func(*ticket) bool { return true }})
		}
		peer := c.newNode(t, 2).run(listed(1, nowhere))
		must(0, c.SetPeers([]Peer{peer.entry()}))
		c.Send(2, []byte("a request for reports"))
		time.Sleep(3 * realTimeout)
		if !peer.has("a request for reports") {
			t.Error("the frame was dropped")
		}
	})
}

func TestAPeerThatAcknowledgesNoDatagramIsFoundSilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		peer := c.newNode(t, 2).run(listed(1, nowhere))
		must(0, c.SetPeers([]Peer{peer.entry()}))
		time.Sleep(time.Minute)
		host := peer.cfg.Sockets.(interface {
			Freeze()
			Thaw()
		})
		host.Freeze()
		c.Send(2, []byte("vote"))
		time.Sleep(5 * realTimeout / 2)
		if s := c.Stats(); s.Linked != 0 || s.Datagrams.Repairs != 1 {
			t.Errorf("it still counts as linked: %+v", s)
		}
		host.Thaw()
		time.Sleep(time.Minute)
	})
}

// dialAll returns when each of 600 dials begins, if all take so long and end in one way.
func dialAll(t *testing.T, each ticket, took time.Duration, how outcome, prepare func(*dialler)) (began []time.Duration) {
	const peers = 600
	d := newDialler(t.Context(), realTimeout)
	d.pace.setPeers(peers, 0)
	prepare(d)
	moments := make(chan time.Duration, peers)
	for id := range ID(peers) {
		dial := each
		dial.peer, dial.begin = id, func(t *ticket) bool {
			moments <- d.now()
			time.AfterFunc(took, func() { d.end(t, how) })
			return true
		}
		d.add(&dial)
	}
	for range peers {
		began = append(began, <-moments)
	}
	time.Sleep(time.Minute)
	return began
}

func TestOnlyQuickLinksOnAnIdleProcessorQuickenThePace(t *testing.T) {
	t.Parallel()
	const slow = longestSpread * 9 / 10
	idle, busy := func(*dialler) {}, func(d *dialler) { d.pace.busyUntil = time.Hour }
	redial := ticket{failures: 1, isRedial: true, hurried: true}
	for name, c := range map[string]struct {
		each        ticket
		took        time.Duration
		how         outcome
		prepare     func(*dialler)
		least, most time.Duration
	}{
		"quick links":         {ticket{}, realTimeout / 4, cameQuickly, idle, 0, 3 * realTimeout},
		"slow links":          {ticket{}, realTimeout, answered, idle, slow, longestSpread + time.Second},
		"a busy processor":    {ticket{}, realTimeout / 4, cameQuickly, busy, slow / 2, longestSpread},
		"due dials, all slow": {ticket{hurried: true}, realTimeout, crawled, busy, 0, realTimeout / 4},
		"quick redials":       {redial, realTimeout / 2, cameQuickly, idle, 0, 3 * realTimeout},
		"silent redials":      {redial, realTimeout, unanswered, idle, 25 * realTimeout, 40 * realTimeout},
		"crawling redials":    {redial, 2 * realTimeout, crawled, idle, slow / 2, 600 / crowdedWindow * 2 * realTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if last := slices.Max(dialAll(t, c.each, c.took, c.how, c.prepare)); last < c.least || last > c.most {
					t.Errorf("the last dial began after %v, want %v to %v", last, c.least, c.most)
				}
			})
		})
	}
}

func TestAHandshakeIsQuickOnlyIfDistanceExplainsIt(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		connecting, whole time.Duration
		want              outcome
	}{{0, 20 * ms, cameQuickly}, {300 * ms, 1250 * ms, cameQuickly}, {90 * ms, 700 * ms, answered}, {1100 * ms, 2500 * ms, crawled}} {
		if got := judgeLink(c.connecting, c.whole, realTimeout); got != c.want {
			t.Errorf("%v of %v: got %d, want %d", c.connecting, c.whole, got, c.want)
		}
	}
}

func TestAFrameThatCanWaitMakesNoDialDue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		c.canWait = func(frame []byte) bool { return string(frame) == "a request for reports" }
		c.addSilentPeers(t, 2, 101)
		for _, p := range c.list {
			c.Send(p.ID, []byte("a request for reports"))
		}
		if time.Sleep(realTimeout / 2); c.host.calls.Load() > 2 {
			t.Errorf("it has made %d calls", c.host.calls.Load())
		}
	})
}

// BenchmarkTenThousandPeers links over a network in memory, so the time is that of both ends' cryptography.
// The duties of the first two slots need half of the peers.
func BenchmarkTenThousandPeers(b *testing.B) {
	const peers = 10_000
	c := newCrowd(b)
	caller := listed(1, nowhere)
	caller.Passive = true
	for id := ID(2); id < peers+2; id++ {
		c.list = append(c.list, c.newNode(b, id).run(caller).entry())
	}
	began := time.Now()
	must(0, c.SetPeers(c.list))
	for _, p := range c.list[:peers/2] {
		c.Need(p.ID, began.Add(18*time.Second))
	}
	for half, unit := range []string{"s-for-the-needed", "s-for-all"} {
		for _, p := range c.list[half*peers/2:][:peers/2] {
			for c.VersionOf(p.ID) == 0 {
				time.Sleep(beat)
			}
		}
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
}

func TestOnlyDueDialsBeginInARush(t *testing.T) {
	t.Parallel()
	const slot, rush = 12 * time.Second, 4 * time.Second
	rushing := func(d *dialler) { d.rush = func() time.Duration { return max(0, rush-d.now()%slot) } }
	for name, c := range map[string]struct {
		each        ticket
		took        time.Duration
		how         outcome
		least, most time.Duration // for the last dial
	}{
		"quick links": {ticket{}, realTimeout, cameQuickly, slot, 2 * slot},
		"slow links":  {ticket{}, realTimeout, answered, longestSpread / 2, longestSpread + slot},
		"redials":     {ticket{failures: 1, isRedial: true}, realTimeout / 2, unanswered, slot, 5 * slot},
		"due dials":   {ticket{hurried: true}, realTimeout, crawled, 0, realTimeout / 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := dialAll(t, c.each, c.took, c.how, rushing)
				if last := slices.Max(began); last < c.least || last > c.most {
					t.Errorf("the last dial began after %v, want %v to %v", last, c.least, c.most)
				}
				if i := slices.IndexFunc(began, func(at time.Duration) bool { return at%slot < rush }); i >= 0 && !c.each.hurried {
					t.Errorf("a dial began after %v", began[i])
				}
			})
		})
	}
}

func TestADueDialAwaitsARushOnlyIfItKeepsItsLead(t *testing.T) {
	t.Parallel()
	const rush = 6 * realTimeout
	for needed, want := range map[time.Duration]bool{rush + leastLead*realTimeout - 1: false, rush + leastLead*realTimeout: true} {
		synctest.Test(t, func(t *testing.T) {
			began := dialAll(t, ticket{}, realTimeout, answered, func(d *dialler) {
				d.rush = func() time.Duration { return max(0, rush-d.now()) }
				for peer := range ID(600) {
					d.need(peer, needed)
				}
			})
			if first, last := slices.Min(began), slices.Max(began); first >= rush != want || last > needed*2/3 {
				t.Errorf("for a need after %v, the dials began from %v to %v", needed, first, last)
			}
		})
	}
}

func TestAnOverloadedPeerAmongManyIsCalledSeldomUnlessADutyNeedsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers, needed = 2 * crowdOfCallers, 2
		c := newCrowd(t)
		var hosts []*memnet.Host
		for id := ID(2); id < peers+2; id++ { // each takes connections, and says nothing
			hosts = append(hosts, c.world.Host(addressOf(id)))
			must(hosts[id-2].Listen(":9000"))
			c.list = append(c.list, listed(id, addressOf(id).String()+":9000"))
		}
		for _, p := range c.list[1:] {
			c.list[p.ID-2].Passive = true // so that only one is dialled
		}
		must(0, c.SetPeers(c.list))
		callsIn := func(d time.Duration) int64 {
			before := c.host.calls.Load()
			time.Sleep(d)
			return c.host.calls.Load() - before
		}
		if calls := callsIn(10 * time.Minute); calls > 12 {
			t.Errorf("it was called %d times in ten minutes", calls)
		}
		for range 10 {
			c.Send(needed, []byte("vote"))
			if calls := callsIn(2 * handshakeTime); calls == 0 {
				t.Error("a vote has brought no call")
			}
		}
		must(0, c.Close())
		for _, host := range hosts {
			host.Close()
		}
		time.Sleep(time.Minute)
	})
}
