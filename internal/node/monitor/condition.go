package monitor

import (
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Condition returns what the operator tells a pool of itself and of its peers. The peers have their local ids.
// Anybody who knows the pool's id may ask, so the concerns have their names only, and no warning is among them.
func (s Snapshot) Condition() (c keyapi.Condition) {
	r := s.review()
	for _, concern := range r.Problems {
		if concern.Halts {
			c.Halts = append(c.Halts, string(concern.Name))
		} else {
			c.Problems = append(c.Problems, string(concern.Name))
		}
	}
	for _, peer := range r.peers {
		if !peer.Linked {
			c.Unlinked = append(c.Unlinked, peer.ID)
		}
		switch peer.Conduct {
		case tracker.Absent, tracker.Late:
			c.Absent = append(c.Absent, peer.ID)
		case tracker.Lying:
			c.Lying = append(c.Lying, peer.ID)
		case tracker.Unjudged:
			c.Unjudged = append(c.Unjudged, peer.ID)
		}
	}
	return c
}
