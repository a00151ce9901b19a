package engine

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the beacon node gather the votes that an aggregator will need.

// onEarlySelection keeps the proof, which says whether the validator will aggregate.
func (e *Engine) onEarlySelection(d duty.Duty, proof tbls.Signature) {
	d.Kind = duty.KindAggregate
	d.Slot += duty.SelectionLead
	e.proofs[turn{d.Slot, d.Validator}] = proof
	e.subscribe(d)
}

// subscribeLate subscribes for the attesters whose early selections we have missed, by a start, a new seat or a reshuffle.
// Each of them may aggregate, and its proof will come only once the votes are past.
func (e *Engine) subscribeLate() {
	if e.Chain.AggregatorsPerCommittee == 0 {
		return
	}
	for ahead := range duty.Slot(duty.SelectionLead) {
		for _, d := range e.duties[e.slot.number+ahead] {
			if d.Kind == duty.KindAttestation && e.Chain.Aggregates(d.Slot) && !e.past(d.Kind, d.Slot) && e.validatorOf(d) != nil {
				e.subscribe(d.As(duty.KindAggregate))
			}
		}
	}
}

// subscribe asks once for an aggregate's votes, unless its validator is known not to be selected.
func (e *Engine) subscribe(d duty.Duty) {
	if !e.subscribed[d] && !e.passedOver(d) {
		e.subscribed[d] = true
		e.step.Do(Subscribe{d})
	}
}
