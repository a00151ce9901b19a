package operator

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// orderDials has the links come up in the order in which duties need them.
func (o *operator) orderDials(duties []duty.Duty) {
	chain, seats := o.Chain(), o.driver.InService()
	now, linksNow := o.Now(), time.Now()
	for _, d := range duties {
		// Nothing is signed in the slot of a start.
		if v, start := seats.During(d.Validator, chain.EpochOf(d.Slot)), chain.Start(d.Slot); v != nil && start.After(now) {
			for _, member := range v.Operators {
				o.links.Need(p2p.ID(member), linksNow.Add(start.Sub(now)))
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

// isLinking reports whether dials that are due wait for our processor.
func (o *operator) isLinking() bool {
	if !o.opened.Load() {
		return true
	}
	due, _ := o.links.WaitingDials()
	return due > 0
}
