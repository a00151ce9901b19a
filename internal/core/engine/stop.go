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
	for _, d := range e.agenda(e.slot.number) {
		if !d.Kind.Submitted() || d.Kind.Unhurried() || e.past(d.Kind, d.Slot) {
			continue
		}
		if e.knownUnselected(d) || e.owedNothing(d) {
			continue
		}
		t := e.slot.taskByID[e.instanceOf(d)]
		if t == nil || !t.done(d.Validator) {
			return true
		}
	}
	return false
}

// knownUnselected reports whether a duty is an aggregate or a contribution for which its validator was not selected.
func (e *Engine) knownUnselected(d duty.Duty) bool {
	if e.passedOver(d) {
		return true
	}
	before := e.taskBefore(d)
	return before != nil && before.done(d.Validator) && !e.hasNeeded(d)
}
