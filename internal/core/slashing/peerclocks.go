package slashing

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file places a start for each committee: the peers'-clocks rule of package recovery.

// ErrAwaitingClocks says that an earlier image may have signed in a slot, for all that the other members' clocks show.
var ErrAwaitingClocks = errors.New("fewer than 2f other members have clocks that put our start before its slot")

// OpenWithPeers is OpenFrom, but a validator signs nothing slashable and no leaf until 2f of its other members leave it the slot.
func (g *Guard) OpenWithPeers(s duty.Slot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.firstOpen, g.leftFrom = s, map[cluster.OperatorID]duty.Slot{}
}

// LeaveFrom takes the first slot that lies after our start by a peer's clock, in the place of any earlier word.
// It reports whether that leaves us more than before. It counts only after OpenWithPeers.
func (g *Guard) LeaveFrom(peer cluster.OperatorID, s duty.Slot) (more bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.leftFrom == nil {
		return false
	}
	before, heard := g.leftFrom[peer]
	g.leftFrom[peer] = s
	return !heard || s < before
}

// StartEpochByPeers returns the epoch of our start, by our own clocks and by those of 2f of a committee's other members.
func (g *Guard) StartEpochByPeers(members []cluster.OperatorID) (_ duty.Epoch, known bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	first := g.firstOpenFor(members)
	return g.chain.EpochOf(max(first, 1) - 1), first != closed
}

func (g *Guard) firstOpenFor(members []cluster.OperatorID) duty.Slot {
	needed := 2 * cluster.Tolerated(len(members))
	if g.leftFrom == nil {
		return g.firstOpen
	}
	later := make([]duty.Slot, 0, 16)
	for _, member := range members {
		if s, heard := g.leftFrom[member]; heard && s > g.firstOpen {
			later = append(later, s)
		} else if heard {
			needed--
		}
		if needed <= 0 {
			return g.firstOpen
		}
	}
	if len(later) < needed {
		return closed
	}
	slices.Sort(later)
	return later[needed-1]
}
