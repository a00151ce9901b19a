package p2p

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func isPartial(frame []byte) bool { return bytes.HasPrefix(frame, []byte("partial")) }

func TestAFrameThatFallsDueWhileItWaitsForALinkIsDropped(t *testing.T) {
	tier.RealTime(t)
	var due atomic.Bool
	a, b := newNode(t, 1), newNode(t, 2)
	a.cfg.Timeout = 1000 * testTimeout // so that no frame is dropped for its age
	a.cfg.Overdue = func(frame []byte) bool { return due.Load() && isPartial(frame) }
	a.run(listed(2, nowhere))
	a.Send(2, []byte("partial"))
	a.Send(2, []byte("other"))
	due.Store(true)
	b.run(a.entry())
	b.awaitFrame("other")
	if b.has("partial") || a.Stats().Dropped != 1 {
		t.Errorf("the peer got %q, and %d frames count as dropped", b.received(), a.Stats().Dropped)
	}
}

func TestAnOverdueFrameGoesNeitherByDatagramNorAsARepair(t *testing.T) {
	withDatagrams(t, Budget{}, func(t *testing.T, wires *memnet.Network, a, b *node) {
		due := time.Now()
		a.overdue = func(frame []byte) bool { return !time.Now().Before(due) && isPartial(frame) }
		a.Send(2, []byte("partial that is due at once"))
		a.reach(b, "after a gap")
		time.Sleep(time.Second)
		if s := a.Stats(); s.StreamOnly != nil || s.Dropped != 1 {
			t.Errorf("after one overdue frame: %+v", s)
		}
		wires.DropDatagrams(dropAll)
		due = time.Now().Add(time.Millisecond)
		a.Send(2, []byte("partial that is lost"))
		a.reach(b, "repaired")
		time.Sleep(time.Second)
		if slices.ContainsFunc(b.received(), isPartial) {
			t.Errorf("the peer got %q", b.received())
		}
	})
}
