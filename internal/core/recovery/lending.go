package recovery

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Unanswered returns when the nodes were expected to reach the present slot: the moment of the request that would have shown
// a snapshot. Package lending puts its question to the other members from then on.
//
// ok is false while we are unplaced or a node has a veto, and if a node has answered that it has not reached the slot.
// The other members stand in only for nodes that are silent.
func (m *Machine) Unanswered(s duty.Slot) (expected time.Time, ok bool) {
	c := m.Clock
	objects := func(n *nodeClock) bool { return n.inSlot.answered && n.last.hasSay() && !n.hasReached(c.slot, c.now) }
	if !m.since.placed || m.time.wrong || s+1 != m.time.firstUnopenedSlot || slices.ContainsFunc(c.nodes, objects) {
		return time.Time{}, false
	}
	at := c.slot.openedAt
	for _, n := range c.nodes {
		if n.last.hasSay() {
			at = max(at, n.checkAt(c.slot))
		}
	}
	return c.now.origin().Add(at), true
}
