package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Proposer preferences are signed with no consensus. A release with no gas schedule signs them for Fulu's gas limit,
// and takes no partial on any other. A committee with such a member would lose its margin, or the preferences.
//
// So where the pool has set no gas limit, a member listens before it signs for the scheduled one.
// If any member signs for Fulu's, we do too. A liar gains only what a member that never upgrades does.

// listeningShare is the part of the preferences' window for which we listen. Gossip keeps only the first preferences.
const listeningShare = 4

// unscheduledPreferences returns what a release with no gas schedule signs for a task, if that may differ from what we would.
func (e *Engine) unscheduledPreferences(t *task) (_ duty.Message, differs bool) {
	if t.ID.Kind != duty.KindProposerPreferences || len(t.Duties) == 0 || e.Chain.RulesAt(t.ID.Slot).HashBased {
		return nil, false
	}
	d := t.Duties[0]
	config := e.proposerConfigOf(d)
	if config.GasLimit != 0 {
		return nil, false
	}
	config.GasLimit = duty.FuluGasLimit
	return d.OnlyMessage(e.Chain, config), true
}

// onlyMessage returns the message of a task that needs no consensus, or nil while we listen.
func (e *Engine) onlyMessage(t *task) duty.Message {
	if unscheduled, differs := e.unscheduledPreferences(t); differs {
		signsIt := func(f taskFrame) bool {
			partials, ok := f.frame.(*wire.Partials)
			return ok && partials.Message == unscheduled
		}
		if slices.ContainsFunc(e.inbox.held[t.ID], signsIt) {
			return unscheduled
		}
		if !e.step.Awaited(t.Pace.Opens.Add(t.Pace.Due.Sub(t.Pace.Opens) / listeningShare)) {
			return nil
		}
	}
	d := t.Duties[0]
	return d.OnlyMessage(e.Chain, e.proposerConfigOf(d))
}

// followGasTarget takes a member's partials on other preferences than ours, and reports whether an honest member may sign those.
// If they are for Fulu's gas limit, the task starts anew with them. Preferences cannot be slashed.
func (e *Engine) followGasTarget(t *task, theirs duty.Message) (honest bool) {
	unscheduled, differs := e.unscheduledPreferences(t)
	if !differs {
		return false
	}
	if theirs != unscheduled {
		d := t.Duties[0]
		return theirs == d.OnlyMessage(e.Chain, e.proposerConfigOf(d))
	}
	t.Message = unscheduled
	t.signing.Restart()
	e.requestPartials(t)
	return true
}
