package operator

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// orderDials has the links come up in the order in which duties need them.
// That includes a duty that is under way: we vote only once peers have told their clocks, so no frame would call for those links.
func (o *operator) orderDials(duties []duty.Duty) {
	chain, seats := o.Chain(), o.driver.InService()
	now, linksNow := o.Now(), time.Now()
	began := now.Add(o.began - o.seams.Monotonic())
	for _, d := range duties {
		start := chain.Start(d.Slot)
		if !start.After(began) || !chain.DueAt(d).After(now) { // nothing is signed in the slot of a start
			continue
		}
		if v := seats.During(d.Validator, chain.EpochOf(d.Slot)); v != nil {
			for _, member := range v.Operators {
				o.links.Need(p2p.ID(member), linksNow.Add(max(start.Sub(now), 0)))
			}
		}
	}
}

// rush is p2p.Config.Rush.
// It goes by the confirmed chain spec, since a node that many have just called may be slow to name the chain.
func (o *operator) rush() time.Duration {
	spec := o.pinned.confirmed()
	if spec.GenesisTime == 0 {
		return 0
	}
	return rushLeft(duty.NewChain(o.record.Network, spec), o.config.pace(), o.Now(), o.seams.Monotonic()-o.began)
}

// rushLeft returns what is left of a slot's first part, in which blocks and attestations are signed.
// A start's own rush lasts until the end of the first such part in which it signs.
func rushLeft(chain *duty.Chain, length time.Duration, now time.Time, sinceStart time.Duration) time.Duration {
	length = min(length, chain.SlotLength/3)
	slot, begun := chain.SlotAt(now.Add(length / 8)) // a handshake needs time to end
	if !begun {
		return 0
	}
	if first, _ := chain.SlotAt(now.Add(-sinceStart)); slot == first {
		slot++
	}
	return max(0, chain.Start(slot).Add(length).Sub(now))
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
