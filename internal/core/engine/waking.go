package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file says which tasks advance when. A task advances
//
//   - with each frame or answer that is its own;
//   - at its own deadline, which another task brings forward if it has what this one waits for; and
//   - with all the others, when something changes for the whole slot: the duties, the head, the wait, the plans or the gate.

// deadline returns when the slot must next be looked at, if no event comes first.
func (s *slot) deadline() time.Time {
	next := s.nextMilestone
	for _, moment := range [...]time.Time{
		s.step.NextDeadline(), s.waitEndsAt, s.gate.retryAt, s.askAheadAt, s.signs.until, s.submits.until,
	} {
		next = instance.Sooner(next, moment)
	}
	return next
}

// wakeDue advances the tasks whose time has come.
func (s *slot) wakeDue() {
	if s.step.IsDue(s.waitEndsAt) || s.step.IsDue(s.gate.retryAt) {
		s.waitForBlock()
		s.advanceAll()
	}
	if s.catches != s.step.Catches {
		s.catches = s.step.Catches
		s.advanceKind(duty.KindProposal) // which passes over a leader that has lied in any duty
	}
	if s.step.IsDue(s.askAheadAt) {
		s.fetchAhead()
	}
	for _, in := range s.step.TakeDue() {
		if t := s.taskByID[in.ID]; t != nil {
			t.advance()
		} else {
			s.warmFarLinks() // for a proposal of the next slot
		}
	}
}

func (s *slot) advanceAll() {
	s.gate.retryAt = time.Time{} // whatever the gate still holds up sets that again
	s.fetchAhead()
	s.borrowWords()
	s.warmFarLinks()
	for _, t := range s.tasks {
		t.advance()
	}
}

// advanceKind advances the tasks of one kind of duty.
func (s *slot) advanceKind(k duty.Kind) {
	for _, t := range s.tasks {
		if t.ID.Kind == k {
			t.advance()
		}
	}
}

// wake has the task of a duty advanced, if it has one, once the present event is dealt with.
func (s *slot) wake(d duty.Duty) {
	if t := s.taskOf(d); t != nil {
		t.Wake()
	}
}

type (
	// Probe has every task advanced, due or not. Only the lab sends it, to find a waking that was forgotten.
	Probe struct{}
	// Overslept names a task that acted on a Probe, although it was not due.
	Overslept struct {
		Task     wire.Instance
		Deadline time.Time // zero if it had none
	}
)

func (Probe) IsEvent()      {}
func (Overslept) IsAction() {}

func (s *slot) probe() {
	acted := func() int {
		return len(s.step.Actions) + s.mailer.Pending() + len(s.signs.actions) + len(s.submits.actions)
	}
	for _, t := range s.tasks {
		deadline, before := t.Deadline(), acted()
		if t.advance(); acted() > before && !s.step.IsDue(deadline) {
			s.step.Do(Overslept{t.ID, deadline})
		}
	}
}
