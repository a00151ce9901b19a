package audit

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// term is one generation of a validator's shares.
type term struct {
	record.Validator
	byzantine int        // members that were Byzantine at any time
	from      duty.Epoch // its first
}

func (r *run) newTerm(keys record.Validator, from duty.Epoch) (*term, error) {
	t, n := &term{Validator: keys, from: from}, len(keys.Operators)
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
	return t, nil
}

// outnumbered reports whether more than f members were Byzantine, which is beyond the promises.
func (t *term) outnumbered() bool { return t.byzantine > tolerance(t.Operators) }

func (r *run) loadHeirs(dir string) error {
	heirs, err := record.Heirs.Load(dir)
	if optional(err) != nil {
		return err
	}
	for _, h := range heirs {
		v := r.byIndex[h.Index]
		if v == nil || v.PublicKey != h.PublicKey || h.FromEpoch <= v.terms[len(v.terms)-1].from {
			return fmt.Errorf("%s: validator %d is unknown, has another key, or is out of order", record.Heirs, h.Index)
		}
		t, err := r.newTerm(h.Validator, h.FromEpoch)
		if err != nil {
			return fmt.Errorf("%s: %w", record.Heirs, err)
		}
		v.terms = append(v.terms, t)
	}
	return nil
}

func (v *validator) hasMember(operator uint32) bool {
	return slices.ContainsFunc(v.terms, func(t *term) bool { return slices.Contains(t.Operators, operator) })
}

func (v *validator) termAt(epoch duty.Epoch) (current *term) {
	for _, t := range v.terms {
		if t.from <= epoch {
			current = t
		}
	}
	return current
}

// checkTerm shows that old and new members never both sign for an epoch: no honest one signs outside its own.
func (r *run) checkTerm(v *validator, p *signed) {
	if t := v.termAt(r.chain.EpochOf(ethspec.SlotOf(p.message))); t != p.term && !slices.ContainsFunc(v.terms, (*term).outnumbered) {
		r.find(Overlap, "Operator %d signed %s for validator %d with a share of operators %v, in an epoch that belongs to the shares of %v.",
			p.from, describe(p.message), v.Index, p.term.Operators, t.Operators)
	}
}
