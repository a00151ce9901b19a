package audit

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file checks the steps before a signature. A bug in those rarely ends in a reused leaf or a slashing.

func (r *run) loadWords(dir string) error {
	answers := map[nodeSlot][]record.Word{}
	isRecorded, err := record.EachWord(dir, func(by uint32, w record.Word) {
		if v := r.byIndex[w.Validator]; w.Said == record.SlotBegun {
			lender := nodeSlot{by, w.Slot}
			answers[lender] = append(answers[lender], w)
		} else if v != nil && !r.byzantine[w.From] {
			v.words = append(v.words, w)
		}
	})
	if isRecorded && !r.launcher.OtherPrograms { // which may record none
		r.answers = answers
	}
	return err
}

// checkLoan finds a partial that was released while its sender's node was down, unless it is for a block, and f + 1
// members had answered that the slot had begun.
func (r *run) checkLoan(v *validator, p *signed) {
	slot := ethspec.SlotOf(p.message)
	isDown := func(f scenario.Fault) bool {
		return f.Do == scenario.BeaconDown && !f.Unplanned && f.FromMS+graceMS < r.cluster.StartMS(slot) && p.firstMS() < f.ToMS
	}
	if r.answers == nil || !slices.ContainsFunc(r.faults[p.from], isDown) {
		return
	}
	members := p.generation.Operators
	guarantors := slices.DeleteFunc(slices.Clone(members), func(id uint32) bool {
		return !slices.ContainsFunc(r.answers[nodeSlot{p.from, slot}], func(w record.Word) bool { return w.From == id && w.AtMS <= p.firstMS() })
	})
	if p.message.Kind() != duty.KindProposal || len(guarantors) <= tolerance(members) {
		r.find(BlindSigning, "Operator %d released validator %d's partial for %s while its node was down, on the word of operators %v.",
			p.from, v.Index, describe(p.message), guarantors)
	}
}

// checkSpentLeaves finds a member that offers a leaf again at which it was one of two honest signers. It may have lost its
// disk since, but it cannot have regained that leaf.
func (r *run) checkSpentLeaves(v *validator, book leafBook) {
	type spot struct{ from, leaf uint32 }
	spent := map[spot]record.Use{}
	for _, u := range v.uses {
		first, isSpent := spent[spot{u.From, u.Leaf}]
		if isSpent && first.Root != u.Root {
			r.find(WrongLeaf, "Operator %d signed validator %d's %s of slot %d at leaf %d, which it had used in slot %d.",
				u.From, v.Index, u.Kind, u.Slot, u.Leaf, first.Slot)
		} else if !isSpent && u.Kind != duty.KindAttestation.String() && len(book.at(u.Leaf, use{u.Root, string(u.Randomizer)}).senders) > 1 {
			spent[spot{u.From, u.Leaf}] = u
		}
	}
	for _, w := range v.words {
		for _, leaf := range w.Leaves {
			if u, isSpent := spent[spot{w.From, leaf}]; isSpent && u.AtMS < w.AtMS && u.Slot <= w.Slot && u.Root != w.Root {
				r.find(WrongLeaf, "Operator %d offered leaf %d of validator %d in slot %d (%s), which it had used in slot %d.",
					w.From, leaf, v.Index, w.Slot, w.Said, u.Slot)
			}
		}
	}
}
