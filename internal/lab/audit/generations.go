package audit

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// generation is one generation of a validator's shares.
type generation struct {
	record.Validator
	byzantine  int        // members that were Byzantine at any time
	from       duty.Epoch // its first
	committee  committee
	dealtFirst *generation // the generation's first dealing, which is itself unless it was dealt again
}

func (r *run) newGeneration(keys record.Validator, from duty.Epoch) (*generation, error) {
	t, n := &generation{Validator: keys, from: from}, len(keys.Operators)
	if n < 4 || n > 13 || n%3 != 1 || len(t.Shares) != n {
		return nil, fmt.Errorf("validator %d has %d operators and %d shares, not 4, 7, 10 or 13 of each", t.Index, n, len(t.Shares))
	}
	for k, id := range t.Operators {
		if id == theChain || slices.Contains(t.Operators[:k], id) {
			return nil, fmt.Errorf("validator %d has the operators %v, which are not distinct ids from 1 up", t.Index, t.Operators)
		}
		if r.byzantine[id] {
			t.byzantine++
		}
	}
	t.committee, t.dealtFirst = r.newCommittee(t.Operators), t
	return t, nil
}

// outnumbered reports whether more than f members were Byzantine, which is beyond the promises.
func (t *generation) outnumbered() bool { return t.byzantine > tolerance(t.Operators) }

func (r *run) loadSuccessors(dir string) error {
	successors, err := record.Successors.Load(dir)
	if optional(err) != nil {
		return err
	}
	for i, h := range successors {
		v := r.byIndex[h.Index]
		again := i > 0 && h.DealtAgain(successors[i-1]) && h.FromEpoch == successors[i-1].FromEpoch
		if v == nil || v.PublicKey != h.PublicKey || !again && h.FromEpoch <= v.generations[len(v.generations)-1].from {
			return fmt.Errorf("%s: validator %d is unknown, has another key, or is out of order", record.Successors, h.Index)
		}
		t, err := r.newGeneration(h.Validator, h.FromEpoch)
		if err != nil {
			return fmt.Errorf("%s: %w", record.Successors, err)
		}
		if again {
			t.dealtFirst = v.generations[len(v.generations)-1].dealtFirst
		}
		v.generations = append(v.generations, t)
	}
	return nil
}

func (v *validator) hasMember(operator uint32) bool {
	return slices.ContainsFunc(v.generations, func(t *generation) bool { return slices.Contains(t.Operators, operator) })
}

func (v *validator) generationAt(epoch duty.Epoch) (current *generation) {
	for _, t := range v.generations {
		if t.from <= epoch {
			current = t
		}
	}
	return current
}

// rewind lets a validator's duties be judged from the first slot once more.
func (r *run) rewind(v *validator) {
	for _, t := range v.generations {
		t.committee = r.newCommittee(t.Operators)
	}
}

// generationIn returns the generation that owes a validator's duties in a slot.
func (r *run) generationIn(v *validator, slot duty.Slot) *generation {
	return v.generationAt(r.chain.EpochOf(slot))
}

// membersFor returns the members that owe a duty.
func (r *run) membersFor(d record.Duty) []uint32 {
	return r.generationIn(r.byIndex[d.Validator], d.Slot).Operators
}

// checkGeneration checks that no honest member signs outside its generation's epochs, so that two generations never sign for one epoch.
func (r *run) checkGeneration(v *validator, p *signed) {
	if t := v.generationAt(r.chain.EpochOf(ethspec.SlotOf(p.message))); t.dealtFirst != p.generation.dealtFirst && !slices.ContainsFunc(v.generations, (*generation).outnumbered) {
		r.find(Overlap, "Operator %d signed %s for validator %d with a share of operators %v, in an epoch that belongs to the shares of %v.",
			p.from, describe(p.message), v.Index, p.generation.Operators, t.Operators)
	}
}
