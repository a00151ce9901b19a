package monitor

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// mostDisputes bounds an answer that a pool asks for three times in each slot.
const mostDisputes = 256

// Condition returns what the operator tells a pool of itself and of its peers. The peers have their local ids.
// Anybody who knows the pool's id may ask, so the concerns have their names only, and no warning is among them.
// A fork that the build lacks is told with its date: the release gives that away already.
// The operator adds the state of its backup, which says nothing of where that lies.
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
		// A committee that lacks the links to sign needs no other explanation.
		c.Disputes = slices.DeleteFunc(slices.Concat(s.setbacks()), s.lacksLinks)
		if c.Disputed = peersIn(c.Disputes); len(c.Disputes) > mostDisputes {
			c.Disputes = nil
		}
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

// lacksLinks reports whether over f of our peers in a committee are not linked.
func (s Snapshot) lacksLinks(peers []cluster.OperatorID) bool {
	unlinked := slices.DeleteFunc(slices.Clone(peers), func(id cluster.OperatorID) bool { return !slices.Contains(s.Links.Unlinked, p2p.ID(id)) })
	return len(unlinked) > cluster.Tolerated(len(peers)+1)
}

// nodesHang finds beacon nodes that hang most of a slot before the concern no_beacon_node does.
// A pool needs that time to ask, and to show the answer within two slots.
func (s Snapshot) nodesHang() bool {
	return s.AwaitsNodes && s.Now.Sub(s.Chain.Start(s.Slot)) > max(s.Chain.SlotLength/3, 2*time.Second)
}
