package audit

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// checkCheckpoints is the WrongTarget and WrongSource rules.
// It covers every valid signature that the chain received, owed or not, and in time or not.
func (r *run) checkCheckpoints(v *validator) {
	for _, s := range v.submissions {
		vote, isVote := s.message.(duty.Attestation)
		if !isVote {
			continue
		}
		members := v.generationAt(r.chain.EpochOf(vote.Slot)).Operators
		if r.WrongTarget(vote, members) {
			r.result.Report.WrongTargets++
			r.find(WrongTarget, "Validator %d (operators %v) signed %s, whose target root is %.10s, not %.10s.",
				v.Index, members, describe(vote), vote.Target.Root, r.slots[vote.Slot].Target)
		}
		if r.oddTarget(vote) {
			r.result.OddTargets = append(r.result.OddTargets, fmt.Sprintf("Validator %d (operators %v) signed %s, whose target root is %.10s.",
				v.Index, members, describe(vote), vote.Target.Root))
		}
		if r.WrongSource(vote, members) {
			r.result.Report.WrongSources++
			r.find(WrongSource, "Validator %d (operators %v) signed %s, though the chain's source was %d.",
				v.Index, members, describe(vote), r.slots[vote.Slot].SourceEpoch)
		}
	}
}

// WrongTarget reports whether a committee that signed an attestation broke the rule on targets.
// It did if the slot is not its epoch's first, the target is not the canonical one, and under 2f + 1 had an excuse.
func (t *Timeline) WrongTarget(vote duty.Attestation, members []uint32) bool {
	slot, measured := t.slots[vote.Slot]
	if !measured || vote.Slot == t.firstOfEpoch(vote.Slot) || vote.Target.Root == slot.Target {
		return false
	}
	excused := 0
	for _, id := range members {
		if t.misled(id, vote.Slot) || t.behind(id, vote.Slot) && t.isBlock(vote.Target.Root) {
			excused++
		}
	}
	return excused < threshold(members)
}

// oddTarget reports whether a vote of an epoch's first slot names another target than a node that is in step can have.
func (t *Timeline) oddTarget(vote duty.Attestation) bool {
	slot, measured := t.slots[vote.Slot]
	if !measured || vote.Slot != t.firstOfEpoch(vote.Slot) {
		return false
	}
	root := vote.Target.Root
	of, isBlock := t.slotOfBlock[root]
	return root != slot.Target && root != slot.Parent && (!isBlock || of+1 < vote.Slot)
}

// WrongSource reports whether a committee that signed an attestation broke the rule on sources.
// It did if the source epoch is not the canonical one, and under 2f + 1 members had an excuse.
func (t *Timeline) WrongSource(vote duty.Attestation, members []uint32) bool {
	slot, measured := t.slots[vote.Slot]
	if !measured || vote.Source.Epoch == slot.SourceEpoch {
		return false
	}
	excused := 0
	for _, id := range members {
		if t.misled(id, vote.Slot) {
			excused++
		}
	}
	return excused < threshold(members)
}

// misled reports whether an operator was Byzantine for a slot, or its beacon node may have shown another chain.
func (t *Timeline) misled(operator uint32, s duty.Slot) bool {
	return slices.ContainsFunc(t.around(operator, s), func(f scenario.Fault) bool {
		otherChain := f.Do == scenario.Fork || f.Do == scenario.Bait || f.Do == scenario.Syncing
		return otherChain || f.Do.CountsAs() == scenario.Byzantine
	})
}
