package monitor

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Condition returns what the operator tells a pool of itself and of its peers. The peers have their local ids.
// Anybody who knows the pool's id may ask, so the concerns have their names only, and no warning is among them.
// A fork that the build lacks is told with its date: the release gives that away already.
func (s Snapshot) Condition() (c keyapi.Condition) {
	r := s.review()
	for _, concern := range r.Problems {
		if concern.Halts {
			c.Halts = append(c.Halts, string(concern.Name))
		} else {
			c.Problems = append(c.Problems, string(concern.Name))
		}
	}
	if len(c.Halts) == 0 && s.nodesHang() {
		c.Halts = []string{"no_beacon_node"}
	}
	if fork, found := s.unknownFork(); found {
		c.UnknownForkAt = uint64(s.begins(fork).Unix())
	}
	if s.Running {
		c.Disputed = cluster.Union(s.setbacks())
	}
	c.NoFinality = r.Finality.Stalled
	c.FenceLasts = s.Fenced > 0 && s.Slot > s.StartSlot+missingPlanPatience && !s.NodeSourceLags
	if s.Fenced > 0 && s.Chain != nil {
		c.FencedSince = s.Chain.EpochOf(s.StartSlot)
	}
	var hasOneForwarder bool
	if s.Pool != nil {
		_, hasOneForwarder = s.Reach.SoleRelays[*s.Pool]
	}
	for _, peer := range r.peers {
		if peer.Relayed && (hasOneForwarder || s.Reach.HasSoleWay) {
			c.OneForwarder = append(c.OneForwarder, peer.ID)
		}
		if !peer.Linked {
			c.Unlinked = append(c.Unlinked, peer.ID)
		}
		switch peer.Conduct {
		case tracker.Absent, tracker.Late:
			c.Absent = append(c.Absent, peer.ID)
			if s.Pool != nil && s.Tracker.LongAbsent(*s.Pool, peer.ID) {
				c.LongAbsent = append(c.LongAbsent, peer.ID)
			}
		case tracker.Lying:
			c.Lying = append(c.Lying, peer.ID)
		case tracker.Unjudged:
			c.Unjudged = append(c.Unjudged, peer.ID)
		}
	}
	return c
}

// nodesHang finds beacon nodes that hang most of a slot before the concern no_beacon_node does.
// A pool needs that time to ask, and to show the answer within two slots.
func (s Snapshot) nodesHang() bool {
	return s.AwaitsNodes && s.Now.Sub(s.Chain.Start(s.Slot)) > max(s.Chain.SlotLength/3, 2*time.Second)
}
