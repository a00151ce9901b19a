package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/lending"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// schedule brings the slot's tasks into line with its duties, which a reorg can change at any moment.
// A duty gets its task only once it opens, so later duties cost the earlier ones nothing.
func (s *slot) schedule() {
	s.expectBlocks()
	s.expectProposals()
	s.inbox.syncDuties = 0
	s.attestsNext = s.cfg.Chain.EpochOf(s.number+1) == s.cfg.Chain.EpochOf(s.number) && s.roster.hasAttesters(s.number+1)
	s.nextMilestone = s.cfg.Chain.Start(s.number + 1)
	s.addMilestone(s.cfg.Chain.Due(s.number))
	for _, t := range s.tasks {
		t.Duties = make([]duty.Duty, 0, len(t.Duties))
	}
	if !s.roster.isFree(s.number) {
		s.assignAgenda()
	}
	s.step.Busy = len(s.tasks) > mostGathered
	s.step.Load = 0
	for _, t := range s.tasks {
		s.step.Load += len(t.Duties)
		t.rules.reschedule()
	}
	s.subscribeLate()
	s.advanceAll()
}

// assignAgenda gives each open duty to its task, and sets the milestones of all.
func (s *slot) assignAgenda() {
	// Of a kind that is not open, one duty is enough to set its milestone.
	var dealtWith [1 << 8]bool // by kind
	mayOpen := s.gate.may(toOpenTask)
	for d := range s.roster.agenda(s.number, func(k duty.Kind) bool { return !dealtWith[k] }) {
		if d.Kind == duty.KindSyncMessage {
			s.inbox.syncDuties++
		}
		s.noteFellows(d)
		opens, due := s.cfg.Chain.Window(d.Kind, d.Slot)
		if opens.After(s.lastMilestone) {
			s.addMilestone(opens)
		} else if s.addMilestone(due); due.After(s.lastMilestone) && mayOpen {
			if !s.groundwork.passedOver(d) {
				s.assign(d)
			}
			continue
		}
		dealtWith[d.Kind] = d.Kind != duty.KindSyncMessage && !lending.Serves(d.Kind)
	}
}

// addMilestone has schedule run again at a moment, if that moment is still to come.
func (s *slot) addMilestone(moment time.Time) {
	if moment.After(s.lastMilestone) && moment.Before(s.nextMilestone) {
		s.nextMilestone = moment
	}
}

// needed returns the signature that a duty needs, if it needs one, and whether the duty can go ahead with it.
func (s *slot) needed(d duty.Duty) (signature tbls.Signature, ok bool) {
	if _, needs := d.Kind.Needs(); !needs || s.cfg.Chain.RulesAt(d.Slot).HashBased {
		return signature, true
	}
	if before := s.taskBefore(d); before != nil && before.signing.Done(d.Validator) {
		signed, _ := before.signing.Signature(d.Validator)
		signature, ok = signed.Signature, true
	} else if d.Kind == duty.KindAggregate {
		signature, ok = s.groundwork.proofs[turn{d.Slot, d.Validator}]
	} else if early := s.groundwork.reveals[turn{d.Slot, d.Validator}]; d.Kind == duty.KindProposal && early.signature != nil {
		signature = *early.signature
		ok = true
	}
	return signature, ok && s.cfg.Chain.Selects(d, signature)
}

func (s *slot) hasNeeded(d duty.Duty) bool {
	_, ok := s.needed(d)
	return ok
}

// taskBefore returns the task whose signature a duty needs, or nil.
func (s *slot) taskBefore(d duty.Duty) *task {
	if kind, needs := d.Kind.Needs(); needs {
		return s.taskOf(d.As(kind))
	}
	return nil
}

// assign gives a duty to its task, which it makes if there is none.
func (s *slot) assign(d duty.Duty) {
	id := s.roster.instanceOf(d)
	t := s.taskByID[id]
	if t == nil {
		t = s.newTask(id)
		s.tasks = append(s.tasks, t)
		s.taskByID[id] = t
	}
	t.Duties = append(t.Duties, d)
}

// subscribeLate subscribes for the attesters whose early selections we have missed, by a start, a new seat or a reshuffle.
// Each of them may aggregate, and its proof will come only once the votes are past.
func (s *slot) subscribeLate() {
	if s.cfg.Chain.AggregatorsPerCommittee == 0 {
		return
	}
	for ahead := range duty.Slot(duty.SelectionLead) {
		number := s.number + ahead
		if !s.cfg.Chain.Aggregates(number) || s.past(duty.KindAttestation, number) {
			continue
		}
		for d := range s.roster.attesters[number].all {
			if s.roster.validatorOf(d) != nil {
				s.groundwork.subscribe(d.As(duty.KindAggregate))
			}
		}
	}
}

// expectBlocks tells the inbox which peers share a proposal with us in this slot or the next.
func (s *slot) expectBlocks() {
	var from []cluster.OperatorID
	for _, number := range []duty.Slot{s.number, s.number + 1} {
		for _, d := range s.roster.others[number] {
			if d.Kind == duty.KindProposal && !s.past(d.Kind, number) && s.roster.validatorOf(d) != nil {
				from = append(from, s.roster.validatorOf(d).Operators...)
			}
		}
	}
	s.inbox.blockSenders = from
}

// expectProposals begins the transfer of each proposal of the next slot, and forgets those of earlier slots.
func (s *slot) expectProposals() {
	s.warmer.ForgetBefore(s.number)
	for _, d := range s.roster.others[s.number+1] {
		if d.Kind == duty.KindProposal && s.roster.validatorOf(d) != nil {
			s.warmer.Expect(new(s.newInstance(s.roster.instanceOf(d))))
		}
	}
}

func (s *slot) warmFarLinks() {
	if s.gate.may(toWork) {
		s.warmer.Warm(s.number)
	}
}
