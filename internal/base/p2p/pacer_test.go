package p2p

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAmongThousandsOfPeersThoseNeededSoonestAreLinkedFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers, needed = 10_000, 2 * mostBatch
		c := newCrowd(t)
		for id := ID(needed + 2); id < peers+2; id++ {
			c.world.Shut(addressOf(id), true)
			c.list = append(c.list, listed(id, addressOf(id).String()+":9000"))
		}
		must(0, c.SetPeers(c.list))
		synctest.Wait()
		c.addSilentPeers(t, 2, needed+1)
		for id := ID(2); id < needed+2; id++ {
			c.world.Shut(addressOf(id), false)
			c.Need(id, time.Now().Add(time.Duration(id)*time.Second))
			c.Need(id, time.Now().Add(time.Hour))
		}
		time.Sleep(beat + beat/2)
		if c.VersionOf(2) == 0 || c.VersionOf(needed+1) != 0 {
			t.Errorf("after one beat, %d peers are linked, and not the most urgent ones", c.Stats().Linked)
		}
		time.Sleep(10 * beat)
		if linked := c.Stats().Linked; linked != needed {
			t.Errorf("%d of %d needed peers are linked", linked, needed)
		}
		time.Sleep(4 * time.Second)
		if calls := c.host.calls.Load(); calls < peers {
			t.Errorf("silent peers have held others up: %d calls", calls)
		}
		must(0, c.Close())
		time.Sleep(time.Minute)
	})
}

func TestAFrameOutlastsTheWaitForItsPeersFirstDial(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		for range 2 * int(realTimeout/beat) * mostBatch {
			c.pacer.add(c.ctx, pacedDial{begin: func() bool { return true }})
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

func TestAPacerThatSparesTheProcessorDialsOnlyWhomDutiesNeedSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{pacer: pacer{timeout: realTimeout, running: true}}
		var dialled []ID
		for id := range ID(100) {
			n.pacer.add(t.Context(), pacedDial{id, func() bool {
				dialled = append(dialled, id)
				return true
			}})
		}
		for id, in := range map[ID]time.Duration{70: time.Minute, 80: 18 * time.Second, 90: 6 * time.Second} {
			n.Need(id, time.Now().Add(in))
		}
		n.pacer.begin(mostBatch, true)
		n.pacer.begin(2, false)
		if !slices.Equal(dialled, []ID{90, 80, 70, 0}) {
			t.Errorf("it has dialled %v", dialled)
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
