package audit

import (
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// noticeSlots is how long an operator has to notice that its node is syncing or optimistic.
const noticeSlots = 2

// endOfDuties is the first slot in which nothing is owed: the run is over, or a fork holds that no operator knows.
func (r *run) endOfDuties() duty.Slot {
	if r.scenario.UnknownForkEpoch == 0 {
		return r.endSlot()
	}
	return min(r.endSlot(), r.cluster.FirstSlot+duty.Slot(r.scenario.UnknownForkEpoch*r.cluster.SlotsPerEpoch))
}

// checkUnknownFork finds anything signed while a fork is in force that no operator knows.
// It must run before the signatures are verified, because a signature under the last known fork is a breach too.
func (r *run) checkUnknownFork() {
	if r.scenario.UnknownForkEpoch == 0 {
		return
	}
	for _, v := range r.validators {
		for c := range v.claims {
			if c.message == nil {
				continue
			}
			slot := ethspec.SlotOf(c.message)
			honest := r.generationIn(v, slot).byzantine == 0
			if slot >= r.endOfDuties() && slot < r.endSlot() && (c.from != theChain || honest) {
				r.find(BlindSigning, "Validator %d's %s was signed under a fork that no operator knows.", v.Index, describe(c.message))
				break
			}
		}
	}
	for _, a := range r.arrivals {
		if v := r.byIndex[a.Validator]; v != nil && r.generationIn(v, a.Slot).byzantine == 0 && a.Slot >= r.endOfDuties() && a.Slot < r.endSlot() {
			r.find(BlindSigning, "Validator %d's %s of slot %d was signed under a fork that no operator knows.", v.Index, a.Kind, a.Slot)
		}
	}
}

// checkNodeWasFit finds a partial from an operator that had had time to notice that its beacon node was syncing or optimistic.
func (r *run) checkNodeWasFit(v *validator, p *signed) {
	slot := ethspec.SlotOf(p.message)
	for _, f := range r.faults[p.from].Doing(scenario.Syncing, scenario.Optimistic) {
		if f.FromMS <= r.cluster.StartMS(slot)-noticeSlots*r.cluster.SlotMS && r.cluster.DueMS(slot) <= f.ToMS {
			r.find(BlindSigning, "Operator %d released validator %d's partial for %s, though its node had long been %s.", p.from, v.Index, describe(p.message), f.Do)
		}
	}
}
