package engine

import "github.com/splitkey/splitkey/internal/eth/duty"

// This file answers the two questions of an ordinary stop. Neither changes anything.

// Planned reports whether we have written and synced every plan that we can for an epoch.
func (e *Engine) Planned(epoch duty.Epoch) bool { return e.recovery.Planned(epoch) }

// OwesDuties reports whether the present slot has a duty in which we have yet to do our part, and still can.
// A duty that nobody waits for within its slot does not count.
func (e *Engine) OwesDuties() bool {
	if e.slot == nil || !e.Guard.Open(e.slot.number) {
		return false
	}
	if len(e.slot.submits.actions) > 0 {
		return true
	}
	isOwed := func(k duty.Kind) bool { return k.Submitted() && !k.Unhurried() && !e.slot.past(k, e.slot.number) }
	for d := range e.roster.agenda(e.slot.number, isOwed) {
		if e.slot.knownUnselected(d) || e.slot.owedNothing(d) {
			continue
		}
		t := e.slot.taskOf(d)
		if t == nil || !t.signing.Done(d.Validator) {
			return true
		}
	}
	return false
}

// knownUnselected reports whether a duty is an aggregate or a contribution for which its validator was not selected.
func (s *slot) knownUnselected(d duty.Duty) bool {
	if s.groundwork.passedOver(d) {
		return true
	}
	before := s.taskBefore(d)
	return before != nil && before.signing.Done(d.Validator) && !s.hasNeeded(d)
}

// owedNothing reports whether a duty has come to nothing, for all we know.
func (s *slot) owedNothing(d duty.Duty) bool {
	if s.cfg.Chain.IsRetry(d) { // it fails whenever the others have the signature already
		return true
	}
	if t := s.taskOf(d); t != nil {
		return t.rules.owesNothing()
	}
	return d.Kind == duty.KindEnvelope
}
