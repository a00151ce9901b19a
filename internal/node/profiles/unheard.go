package profiles

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// An operator that hears its peers follows every duty, and cannot tell that none of its own frames arrive. Only the
// peers can. So a peer that misses it asks for its profile, and says how often it has asked in a row.

// unheardAfter is the ask that shows that two answers have not arrived.
const unheardAfter = 3

// Ask asks each of these peers for its profile, and gives up on all others.
func (e *Exchange) Ask(missed []cluster.OperatorID) {
	e.mu.Lock()
	before := e.asked
	e.asked = map[cluster.OperatorID]uint32{}
	for _, peer := range missed {
		e.asked[peer] = before[peer] + 1
	}
	tell := maps.Clone(e.asked)
	for peer, asks := range before {
		if tell[peer] == 0 && asks >= unheardAfter {
			tell[peer] = 0
		}
	}
	e.mu.Unlock()
	for peer, asks := range tell {
		e.tell(peer, asks)
	}
}

// Awaits reports whether a peer has yet to answer an Ask.
func (e *Exchange) Awaits(peer cluster.OperatorID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.asked[peer] > 0
}

// Recheck asks the linked peers that say that they do not hear us. That may be old news, since frames can overtake each other.
func (e *Exchange) Recheck(isLinked func(cluster.OperatorID) bool) {
	for _, peer := range e.UnheardBy() {
		if isLinked(peer) {
			e.tell(peer, 1)
		}
	}
}

// UnheardBy returns the peers that say that our answers do not arrive, sorted. Any one of them may be lying.
func (e *Exchange) UnheardBy() (peers []cluster.OperatorID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for peer, asks := range e.askedBy {
		if asks >= unheardAfter {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return peers
}
