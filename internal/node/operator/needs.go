package operator

import (
	"github.com/splitkey/splitkey/internal/base/p2p"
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

// isLinking reports whether we have yet to try some of our peers.
func (o *operator) isLinking() bool { return !o.opened.Load() || o.links.WaitingDials() > 0 }
