package chain

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// A node whose dialect forgets proposer preferences has been restarted by the end of each beacon_down under Gloas.

// hearing is one arrival of a proposal's preferences.
type hearing struct {
	operator uint32
	at       time.Duration
}

// isRestarting reports whether the node is down, and closes its connections meanwhile.
func (v View) isRestarting() bool {
	return v.under(scenario.BeaconDown) && v.dialect().forgetsPreferences && v.world.underGloas(v.slot)
}

// restartedAt returns 0 if the node has not restarted.
func (v View) restartedAt() (at time.Duration) {
	for _, f := range v.world.faults[v.operator] {
		if f.do == scenario.BeaconDown && f.to <= v.at && v.world.View(v.operator, f.from).isRestarting() {
			at = max(at, f.to)
		}
	}
	return at
}

// recalls reports whether a node builds a slot's block by preferences with these hearings. Gossip passes on only the first.
// Since its restart, the node must have had them before it began the payload, a third of a slot ahead.
func (v View) recalls(s duty.Slot, hearings []hearing) bool {
	restarted := v.restartedAt()
	if restarted == 0 || len(hearings) == 0 {
		return len(hearings) > 0
	}
	began := v.world.Start(s) - milliseconds(v.world.plan.SlotMS)/3
	inTime := func(h hearing) bool { return restarted <= h.at && h.at <= began }
	return inTime(hearings[0]) || slices.ContainsFunc(hearings, func(h hearing) bool { return h.operator == v.operator && inTime(h) })
}
