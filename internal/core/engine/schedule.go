package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// turn names one validator's attestation.
type turn struct {
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// schedule brings the slot's tasks into line with its duties, which a reorg can change at any moment.
// A duty gets its task only once it opens, so later duties cost the earlier ones nothing.
func (e *Engine) schedule() {
	s := e.slot
	e.expectBlocks()
	s.milestone, s.syncDuties = e.Chain.Start(s.number+1), 0
	e.await(e.Chain.Due(s.number))
	for _, t := range s.tasks {
		t.duties = nil
	}
	for _, d := range e.agenda(s.number) {
		if d.Kind == duty.KindSyncMessage {
			s.syncDuties++
		}
		opens, due := e.Chain.Window(d.Kind, d.Slot)
		if !e.await(opens) && e.await(due) && e.Guard.Open(d.Slot) && !e.passedOver(d) {
			e.assign(d)
		}
	}
	if s.milestone.Before(s.alarm) {
		s.alarm = s.milestone
	}
	e.advanceAll()
}

// agenda returns a slot's duties. It leaves out those of validators whose seats we have not taken up yet, or have just left.
func (e *Engine) agenda(s duty.Slot) []duty.Duty {
	all := e.Chain.Agenda(e.duties[s], e.duties[s+duty.SelectionLead], e.Preferences.Builder)
	return slices.DeleteFunc(all, func(d duty.Duty) bool { return e.validatorOf(d) == nil })
}

// await reports whether a moment is still to come, and if so makes it a milestone, at which schedule runs again.
func (e *Engine) await(t time.Time) bool {
	ahead := t.After(e.slot.reached)
	if ahead && t.Before(e.slot.milestone) {
		e.slot.milestone = t
	}
	return ahead
}

// passedOver reports whether an early selection has shown that a validator will not aggregate.
// A validator that will aggregate signs its selection again in the slot itself, for members that missed the early one.
func (e *Engine) passedOver(d duty.Duty) bool {
	if d.Kind != duty.KindSelection && d.Kind != duty.KindAggregate {
		return false
	}
	proof, known := e.proofs[turn{d.Slot, d.Validator}]
	return known && !e.Chain.Selects(d.As(duty.KindAggregate), proof)
}

// onEarlySelection keeps the proof, and has the beacon node gather the votes that an aggregator will need.
func (e *Engine) onEarlySelection(d duty.Duty, proof tbls.Signature) {
	d.Kind, d.Slot = duty.KindAggregate, d.Slot+duty.SelectionLead
	e.proofs[turn{d.Slot, d.Validator}] = proof
	if e.Chain.Selects(d, proof) {
		e.do(Subscribe{d})
	}
}

// needed returns the signature that a duty needs, if it needs one, and whether the duty can go ahead with it.
func (e *Engine) needed(d duty.Duty) (signature tbls.Signature, ok bool) {
	if _, needs := d.Kind.Needs(); !needs {
		return signature, true
	}
	if before := e.taskBefore(d); before != nil && before.done(d.Validator) {
		signature, ok = *before.partialSets[d.Validator].signature, true
	} else if d.Kind == duty.KindAggregate {
		signature, ok = e.proofs[turn{d.Slot, d.Validator}]
	}
	return signature, ok && e.Chain.Selects(d, signature)
}

// taskBefore returns the task whose signature a duty needs, or nil.
func (e *Engine) taskBefore(d duty.Duty) *task {
	if kind, needs := d.Kind.Needs(); needs {
		return e.slot.taskByID[e.instanceOf(d.As(kind))]
	}
	return nil
}

func (e *Engine) assign(d duty.Duty) {
	id := e.instanceOf(d)
	t := e.slot.taskByID[id]
	if t == nil {
		t = &task{id: id, committee: e.Cluster.Committee(id.Committee), partialSets: map[duty.ValidatorIndex]*partialSet{}}
		t.collecting = slices.Contains(Collectors(t.committee, id), e.Self)
		t.trace = newTrace(t)
		e.slot.tasks, e.slot.taskByID[id] = append(e.slot.tasks, t), t
	}
	t.duties = append(t.duties, d)
}

func (e *Engine) instanceOf(d duty.Duty) wire.Instance {
	return wire.InstanceOf(e.validatorOf(d).Committee(), d)
}

// expectBlocks tells the driver which peers share a proposal with us in this slot or the next.
func (e *Engine) expectBlocks() {
	var from []cluster.OperatorID
	for _, s := range []duty.Slot{e.slot.number, e.slot.number + 1} {
		for _, d := range e.duties[s] {
			if d.Kind == duty.KindProposal && !e.past(d.Kind, s) && e.validatorOf(d) != nil {
				from = append(from, e.validatorOf(d).Operators...)
			}
		}
	}
	if !slices.Equal(from, e.blockSenders) {
		e.blockSenders = from
		e.do(ExpectBlocks{from})
	}
}
