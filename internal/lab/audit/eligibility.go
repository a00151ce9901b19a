package audit

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// largeBlockKB is the size, blobs included, over which a Byzantine member may keep a proposal back.
const largeBlockKB = 256

// withholdingLies are those with which a member can keep a large block from the others.
var withholdingLies = []string{scenario.LieWithhold, scenario.LieStall, scenario.LieEquivocate, scenario.LieMixed}

// Class says which groups an attestation or a proposal counts in. Each group lies within the one before.
type Class struct {
	Possible bool  // at most f members were faulty, and the validator was not asked twice
	Eligible bool  // the third promise covers the duty
	Stressed bool  // at least one member was faulty or recovering
	Excuse   Cause // why the duty is not eligible
}

// Classify returns the class of an attestation or a proposal that the chain issued for a measured slot.
// The caller must give each duty once, in order of slot, because only a validator's first attestation of an epoch is possible.
func (t *Timeline) Classify(d record.Duty, members []uint32) Class {
	return t.classify(d, members, t.conditions(members, d.Slot))
}

func (t *Timeline) classify(d record.Duty, members []uint32, conditions []condition) Class {
	if d.Kind == record.Attestation {
		last, ever := t.attested[d.Validator]
		if t.attested[d.Validator] = t.chain.EpochOf(d.Slot); ever && last == t.chain.EpochOf(d.Slot) {
			return Class{Excuse: AskedTwice}
		}
	} else {
		conditions = t.forLanes(d.Validator, members, conditions, d.Slot)
	}
	return t.classifyBy(d, members, conditions)
}

func (t *Timeline) classifyBy(d record.Duty, members []uint32, conditions []condition) Class {
	switch f := tolerance(members); {
	case count(conditions, faulty) > f:
		return Class{Excuse: TooManyFaulty}
	case troubled(conditions) > f:
		return Class{Possible: true, Excuse: StillRecovering}
	case d.Kind == record.Attestation && t.countUnable(members, conditions, d.Slot) > f:
		return Class{Possible: true, Excuse: NodesBehind}
	case d.Kind == record.Attestation && t.followsReshuffle(d.Slot):
		return Class{Possible: true, Excuse: Reshuffled}
	case d.Kind == record.Proposal && t.mayBeWithheld(members, d.Slot):
		return Class{Possible: true, Excuse: Withheld}
	}
	return Class{Possible: true, Eligible: true, Stressed: troubled(conditions) > 0}
}

// countUnable counts the members that are faulty, recovering or behind for a slot's attestations.
func (t *Timeline) countUnable(members []uint32, conditions []condition, s duty.Slot) (unable int) {
	for k, id := range members {
		if conditions[k] != healthy || t.behind(id, s) {
			unable++
		}
	}
	return unable
}

// followsReshuffle reports whether the duties were drawn again in an earlier slot of the same epoch.
func (t *Timeline) followsReshuffle(s duty.Slot) bool {
	from, to := t.cluster.StartMS(t.chain.FirstSlot(t.chain.EpochOf(s))), t.cluster.StartMS(s)
	return slices.ContainsFunc(t.faults[theChain], func(f scenario.Fault) bool {
		return f.Do == scenario.Reshuffle && from <= f.FromMS && f.FromMS < to
	})
}

// mayBeWithheld reports whether blocks are large, and a member tells a withholding lie between a slot's start and its deadline.
func (t *Timeline) mayBeWithheld(members []uint32, s duty.Slot) bool {
	start, due := t.cluster.StartMS(s), t.cluster.DutyDueMS(record.Proposal, s)
	withholds := func(f scenario.Fault) bool {
		return f.Do == scenario.Lie && slices.Contains(withholdingLies, f.How) && f.Touches(start, due)
	}
	return t.cluster.BlockKB > largeBlockKB && slices.ContainsFunc(members, func(id uint32) bool { return slices.ContainsFunc(t.faults[id], withholds) })
}
