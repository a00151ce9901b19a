package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// turn names one validator's attestation, or its proposal.
type turn struct {
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// schedule brings the slot's tasks into line with its duties, which a reorg can change at any moment.
// A duty gets its task only once it opens, so later duties cost the earlier ones nothing.
func (e *Engine) schedule() {
	s := e.slot
	e.expectBlocks()
	e.expectProposals()
	e.inbox.syncDuties = 0
	s.attestsNext = e.Chain.EpochOf(s.number+1) == e.Chain.EpochOf(s.number) &&
		slices.ContainsFunc(e.duties[s.number+1], func(d duty.Duty) bool { return d.Kind == duty.KindAttestation })
	s.nextMilestone = e.Chain.Start(s.number + 1)
	s.addMilestone(e.Chain.Due(s.number))
	for _, t := range s.tasks {
		t.Duties = nil
	}
	for _, d := range e.agenda(s.number) {
		if d.Kind == duty.KindSyncMessage {
			e.inbox.syncDuties++
		}
		opens, due := e.Chain.Window(d.Kind, d.Slot)
		if opens.After(s.lastMilestone) {
			s.addMilestone(opens)
			continue
		}
		s.addMilestone(due)
		if due.After(s.lastMilestone) && e.may(toOpenTask) && !e.passedOver(d) {
			e.assign(d)
		}
	}
	for _, t := range s.tasks {
		e.setWait(t)
	}
	e.subscribeLate()
	e.step.WakeAt(s.nextMilestone)
	e.advanceAll()
}

// addMilestone has schedule run again at a moment, if that moment is still to come.
func (s *slot) addMilestone(moment time.Time) {
	if moment.After(s.lastMilestone) && moment.Before(s.nextMilestone) {
		s.nextMilestone = moment
	}
}

// agenda returns a slot's duties.
// It leaves out those of validators whose seats we have not taken up yet, or have just left.
func (e *Engine) agenda(s duty.Slot) []duty.Duty {
	registers := func(d duty.Duty) bool { return e.policyOf(d).Builder }
	all := e.Chain.Agenda(e.duties[s], e.duties[s+duty.SelectionLead], registers)
	if !e.Chain.RulesAt(s + 1).HashBased {
		all = append(all, duty.EarlyReveals(e.duties[s+1])...)
	}
	all = append(all, e.preparations(s)...)
	return slices.DeleteFunc(all, func(d duty.Duty) bool { return e.validatorOf(d) == nil })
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

// needed returns the signature that a duty needs, if it needs one, and whether the duty can go ahead with it.
func (e *Engine) needed(d duty.Duty) (signature tbls.Signature, ok bool) {
	if _, needs := d.Kind.Needs(); !needs || e.Chain.RulesAt(d.Slot).HashBased {
		return signature, true
	}
	if before := e.taskBefore(d); before != nil && before.done(d.Validator) {
		signed, _ := before.signing.Signature(d.Validator)
		signature, ok = signed.Signature, true
	} else if d.Kind == duty.KindAggregate {
		signature, ok = e.proofs[turn{d.Slot, d.Validator}]
	} else if early := e.reveals[turn{d.Slot, d.Validator}]; d.Kind == duty.KindProposal && early.signature != nil {
		signature = *early.signature
		ok = true
	}
	return signature, ok && e.Chain.Selects(d, signature)
}

func (e *Engine) hasNeeded(d duty.Duty) bool {
	_, ok := e.needed(d)
	return ok
}

// taskBefore returns the task whose signature a duty needs, or nil.
func (e *Engine) taskBefore(d duty.Duty) *task {
	if kind, needs := d.Kind.Needs(); needs {
		return e.slot.taskByID[e.instanceOf(d.As(kind))]
	}
	return nil
}

// assign gives a duty to its task, which it makes if there is none.
func (e *Engine) assign(d duty.Duty) {
	id := e.instanceOf(d)
	t := e.slot.taskByID[id]
	if t == nil {
		t = e.newTask(id)
		e.slot.tasks = append(e.slot.tasks, t)
		e.slot.taskByID[id] = t
	}
	t.Duties = append(t.Duties, d)
}

func (e *Engine) instanceOf(d duty.Duty) wire.Instance {
	return wire.InstanceOf(e.validatorOf(d).Committee(), d)
}
