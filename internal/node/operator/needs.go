package operator

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// orderDials has the links come up in the order in which duties need them.
func (o *operator) orderDials(duties []duty.Duty) {
	if o.links.WaitingDials() == 0 {
		return
	}
	chain, seats := o.Chain(), o.driver.InService()
	now := o.Now()
	for _, d := range duties {
		// Nothing is signed in the slot of a start.
		if v, start := seats.During(d.Validator, chain.EpochOf(d.Slot)), chain.Start(d.Slot); v != nil && start.After(now) {
			for _, member := range v.Operators {
				o.links.Need(p2p.ID(member), start)
			}
		}
	}
}

// fellowsOf is p2p.Config.Fellows.
func (o *operator) fellowsOf(peer p2p.ID, most int) (fellows []p2p.ID) {
	if !o.driver.Running() {
		return nil
	}
	for _, committee := range o.driver.InService().CommitteesOf(cluster.OperatorID(peer)) {
		for _, member := range committee.Members {
			if id := p2p.ID(member); id != peer && member != o.record.ID && !slices.Contains(fellows, id) {
				fellows = append(fellows, id)
			}
		}
		if len(fellows) >= most {
			return fellows[:most]
		}
	}
	return fellows
}

// isLinking reports whether we have yet to try some of our peers.
func (o *operator) isLinking() bool { return !o.opened.Load() || o.links.WaitingDials() > 0 }
