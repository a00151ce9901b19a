package operator

import (
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/p2p"
)

// linkage remembers which peers have a link. To find out takes a look at every link, and the answer seldom changes.
type linkage struct {
	changes atomic.Uint64
	last    atomic.Pointer[linkCount]
}

type linkCount struct {
	after uint64 // so many changes
	stats p2p.Stats
}

func (o *operator) onLinkChange() {
	o.linkage.changes.Add(1)
	o.doubtFitness()
}

// countLinks returns Peers, Linked, Unlinked and SelfTwinReporters of the links' statistics.
// The caller must not change the lists.
func (o *operator) countLinks() p2p.Stats {
	changes := o.linkage.changes.Load() // first, so that a change during the count is counted the next time
	if last := o.linkage.last.Load(); last != nil && last.after == changes {
		return last.stats
	}
	all := o.links.Stats()
	stats := p2p.Stats{Peers: all.Peers, Linked: all.Linked, Unlinked: all.Unlinked, SelfTwinReporters: all.SelfTwinReporters}
	o.linkage.last.Store(&linkCount{changes, stats})
	return stats
}
