package audit

import (
	"slices"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// writeMS is the time that a submission may take from its sender's last look at the clock to its node.
const writeMS = 100

// checkSubmissions is the LateSubmission and WrongSignature rules. It judges every copy.
func (r *run) checkSubmissions(v *validator) {
	for _, s := range v.submissions {
		for _, got := range s.receipts {
			if late := r.lateness(s, got); late > writeMS && r.isHonestSubmitter(v, got.by) {
				r.find(LateSubmission, "Validator %d's signature on %s reached the node of operator %d %d ms after the deadline.",
					v.Index, describe(s.message), got.by, late)
			}
		}
	}
	for _, s := range v.forgeries {
		for _, got := range s.receipts {
			if r.isHonestSubmitter(v, got.by) {
				r.find(WrongSignature, "The node of operator %d got %s for validator %d, with a signature that is not that validator's.",
					got.by, describe(s.message), v.Index)
			}
		}
	}
}

// isHonestSubmitter takes a submitter that the record does not name for honest only if all members are.
func (r *run) isHonestSubmitter(v *validator, operator uint32) bool {
	if operator != theChain {
		return !r.byzantine[operator]
	}
	return !slices.ContainsFunc(v.generations, func(t *generation) bool { return t.byzantine > 0 })
}

// lateness returns how long after its deadline a copy reached a node, less what its sender could not know: the end of a
// pause that can have caught it in the act, and how far a faulty clock was behind.
// It is zero for a copy that names no sender, since the node's own faults are then part of its time.
func (r *run) lateness(s *signed, got sighting) int64 {
	if got.sentMS == 0 {
		return 0
	}
	due := r.dueMS(s)
	var behindMS int64
	for _, f := range r.faults[got.by].Doing(scenario.Clock) {
		if f.Touches(due, got.sentMS) {
			behindMS += max(-f.OffsetMS, 0)
		}
	}
	due += behindMS
	for _, f := range r.faults[got.by].Doing(scenario.Pause) {
		if f.FromMS <= due+writeMS && due < f.ToMS {
			due = f.ToMS
		}
	}
	return got.sentMS - due
}
