package audit

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// checkTargets is the second part of rule 5. It covers every valid signature that the chain received, owed or not, and in time or not.
func (r *run) checkTargets(v *validator) {
	for _, s := range v.submissions {
		vote, isVote := s.message.(duty.Attestation)
		if !isVote {
			continue
		}
		if members := v.generationAt(r.chain.EpochOf(vote.Slot)).Operators; r.WrongTarget(vote, members) {
			r.result.Report.WrongTargets++
			r.find(WrongTarget, "Validator %d (operators %v) signed %s, whose target root is %.10s and not the chain's %.10s.",
				v.Index, members, describe(vote), vote.Target.Root, r.slots[vote.Slot].Target)
		}
	}
}

// WrongTarget reports whether a committee that signed an attestation broke the rule on targets: the attestation is for a measured
// slot after its epoch's first, it names another target root than the canonical one, and fewer than 2f + 1 members had an excuse.
func (t *Timeline) WrongTarget(vote duty.Attestation, members []uint32) bool {
	slot, measured := t.slots[vote.Slot]
	if !measured || vote.Slot == t.chain.FirstSlot(t.chain.EpochOf(vote.Slot)) || vote.Target.Root == slot.Target {
		return false
	}
	excused := 0
	for _, id := range members {
		if t.mayNameAnotherTarget(id, vote.Slot) {
			excused++
		}
	}
	return excused < threshold(members)
}

// mayNameAnotherTarget reports whether an operator was Byzantine for a slot, or its beacon node may have shown another target.
func (t *Timeline) mayNameAnotherTarget(operator uint32, s duty.Slot) bool {
	faults := t.around(operator, s)
	return slices.ContainsFunc(faults, func(f scenario.Fault) bool {
		var lagMS int64 // lags that overlap add up
		for _, late := range faults.Doing(scenario.LateBlock).At(f.FromMS) {
			lagMS += late.LagMS
		}
		misled := f.Do == scenario.Fork || f.Do == scenario.Bait || f.Do == scenario.Syncing || lagMS >= t.cluster.SlotMS
		return misled || f.Do.CountsAs() == scenario.Byzantine
	})
}
