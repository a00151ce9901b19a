package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
)

// No block comes, so the members vote after 2 s, on data that their nodes still give.
func TestNothingIsSignedInTheSlotInWhichTheNodeBeginsToSync(t *testing.T) {
	n := newNetwork(t, 4)
	for _, m := range n.members {
		m.headless = true
	}
	n.runTo(firstSlot+1, 200*time.Millisecond)
	n.members[1].syncing = true
	n.runTo(firstSlot+2, -step)
	n.members[1].syncing = false
	n.expectReleased(n.members[1], "x.x")
	n.expectLanded("xxx")
}

func TestNothingIsSignedOnceTheNodeHasAnnouncedAnOptimisticBlock(t *testing.T) {
	n := newNetwork(t, 4)
	for _, m := range n.members {
		m.lag = 300 * time.Millisecond
	}
	n.runTo(firstSlot+1, 200*time.Millisecond)
	n.members[1].syncing = true
	n.post(1, engine.OutOfSync{})
	n.post(2, engine.OutOfSync{}) // it has another node, which is in sync
	n.expectReleased(n.members[1], "x.")
	n.expectReleased(n.members[2], "xx")
}
