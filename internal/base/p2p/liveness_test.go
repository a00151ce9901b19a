package p2p

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// joinByProxy has a dial b through a proxy.
func joinByProxy(t *testing.T, a, b *node) *proxy {
	p := newProxy(t, b.address())
	b.run(listed(a.cfg.Self, nowhere))
	a.run(listed(b.cfg.Self, p.Addr().String())).awaitLinks(1)
	b.awaitLinks(1)
	return p
}

func TestHalfOpenLinkIsReplaced(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	for name, ids := range map[string][2]ID{"by one side": {1, 2}, "by the other side": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := newNode(t, ids[0]), newNode(t, ids[1])
			p := joinByProxy(t, a, b)
			p.swallow()
			a.Send(ids[1], []byte("lost"))
			a.awaitLinks(0)
			time.Sleep(2 * testTimeout) // a dial is swallowed too
			p.heal()
			a.reach(b, "there")
			b.reach(a, "back")
		})
	}
}

func TestCalmConversationNeedsNoPing(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	a.cfg.Timeout, b.cfg.Timeout = time.Second, time.Second
	p := joinByProxy(t, a, b)
	a.onFrame = func(ID, []byte) { a.Send(2, []byte("last word")) }
	b.Send(1, []byte("first word"))
	b.awaitFrame("last word")
	before := p.sent.Load()
	time.Sleep(2500 * time.Millisecond)
	if extra := p.sent.Load() - before; extra != 0 {
		t.Errorf("%d bytes on an idle link", extra)
	}
}

func TestBackPressureDoesNotCostTheLink(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	entered, release := make(chan bool, 2), make(chan bool)
	b.onFrame = func(ID, []byte) { entered <- true; <-release }
	join(a, b)
	a.Send(2, []byte("first"))
	<-entered
	a.Send(2, []byte("second"))
	a.awaitLinks(0) // the ping is stuck behind the frames
	time.Sleep(4 * testTimeout)
	close(release)
	b.awaitFrame("second")
	if ups := b.linkUps.Load(); ups != 1 {
		t.Errorf("%d links came up, want 1", ups)
	}
}

func TestLateAlarmBlamesNobody(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b := newNode(t, 1), newNode(t, 2)
	a.cfg.Timeout = time.Minute
	join(a, b)
	l := a.linksTo(2)[0]
	eventually(t, "the reader is idle", func() bool { return !l.busy.Load() })
	for _, c := range []struct {
		late   time.Duration
		linked int
	}{{time.Hour, 1}, {0, 0}} {
		l.peer.mu.Lock()
		l.setAlarm(pinged, time.Hour)
		l.alarmDue = time.Now().Add(-c.late)
		l.peer.mu.Unlock()
		if l.onAlarm(); a.Stats().Linked != c.linked {
			t.Errorf("after an alarm %v late, want %d linked", c.late, c.linked)
		}
	}
}

func TestRestartAfterPowerCutIsUsableAtOnceAndNoTwin(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	old, b := newNode(t, 1), newNode(t, 2)
	joinByProxy(t, old, b).swallow()
	must(0, old.Close())
	fresh := newNode(t, 1).run(b.entry())
	eventually(t, "the new link is up", func() bool { return b.linkUps.Load() == 2 })
	b.Send(1, []byte("once"))
	fresh.awaitFrame("once")
	eventually(t, "the dead link is gone", func() bool { return len(b.linksTo(1)) == 1 })
	if b.hasLogged("TWO PROCESSES") || fresh.hasLogged("SECOND PROCESS") {
		t.Error("a restart was taken for a twin")
	}
}

func TestTwinsAreReportedServedAndCleared(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	first, b := newNode(t, 1), newNode(t, 2)
	b.cfg.Timeout = time.Minute
	join(first, b)
	second := newNode(t, 1).run(b.entry())
	b.awaitLog("TWO PROCESSES")
	if got := b.Stats().Twins; !slices.Equal(got, []ID{1}) {
		t.Errorf("twins %v, want [1]", got)
	}
	b.Send(1, []byte("to both"))
	for _, twin := range []*node{first, second} {
		twin.awaitFrame("to both")
		twin.awaitLog("may be lying")
		if got := twin.Stats().SelfTwinReporters; !slices.Equal(got, []ID{2}) {
			t.Errorf("reporters %v, want [2]", got)
		}
		twin.reach(b, "from "+twin.address())
	}

	must(0, second.Close())
	eventually(t, "the status is clear", func() bool {
		return b.Stats().Twins == nil && first.Stats().SelfTwinReporters == nil
	})
	if ups := first.linkUps.Load(); ups != 1 {
		t.Errorf("the first process linked %d times, want once", ups)
	}
}

func TestAtMostTwoIncarnationsAreKept(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	b := newNode(t, 2).run(listed(1, nowhere))
	for i := range int64(5) {
		twin := newNode(t, 1)
		twin.cfg.Timeout = time.Hour // it does not come back when dropped
		twin.run(b.entry())
		eventually(t, "it is linked", func() bool { return b.linkUps.Load() > i })
		if links := len(b.linksTo(1)); links > 2 {
			t.Fatalf("%d links to one peer", links)
		}
	}
}
