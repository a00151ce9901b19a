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

// preferenceRules are those of proposer preferences.
type preferenceRules struct{ plainRules }

// unscheduled returns what a release with no gas schedule signs for the task, if that may differ from what we would.
func (p preferenceRules) unscheduled() (_ duty.Message, differs bool) {
	if len(p.Duties) == 0 || p.Chain.RulesAt(p.ID.Slot).HashBased {
		return nil, false
	}
	d := p.Duties[0]
	config := p.slot.roster.proposerConfigOf(d)
	if config.GasLimit != 0 {
		return nil, false
	}
	config.GasLimit = duty.FuluGasLimit
	return d.OnlyMessage(p.Chain, config), true
}

func (p preferenceRules) settle() {
	if p.may(toBeginUnanswered) {
		p.Message = p.choose()
		p.slot.groundwork.notePromise(p.Message)
	}
}

func (p preferenceRules) Use(signed duty.Signed) {
	p.slot.roster.notePreferences(signed.Duty)
	p.plainRules.Use(signed)
}

// choose returns the preferences to sign, or nil while we listen.
func (p preferenceRules) choose() duty.Message {
	if unscheduled, differs := p.unscheduled(); differs {
		signsIt := func(f taskFrame) bool {
			partials, ok := f.frame.(*wire.Partials)
			return ok && partials.Message == unscheduled
		}
		if slices.ContainsFunc(p.slot.inbox.held[p.ID], signsIt) {
			return unscheduled
		}
		if !p.Awaited(p.Pace.Opens.Add(p.Pace.Due.Sub(p.Pace.Opens) / listeningShare)) {
			return nil
		}
	}
	return p.onlyMessage()
}

func (p preferenceRules) receive(f taskFrame) (taken bool) {
	partials, isBLS := f.frame.(*wire.Partials)
	if isBLS && p.signing.HasBegun() && partials.Message != p.Message {
		if honest := p.follow(partials.Message); honest && partials.Message != p.Message {
			return true // they are of no use, and no lie
		}
	}
	return p.plainRules.receive(f)
}

// follow takes a member's partials on other preferences than ours, and reports whether an honest member may sign those.
// If they are for Fulu's gas limit, the task starts anew with them. Preferences cannot be slashed.
func (p preferenceRules) follow(theirs duty.Message) (honest bool) {
	unscheduled, differs := p.unscheduled()
	if !differs {
		return false
	}
	if theirs != unscheduled {
		return theirs == p.onlyMessage()
	}
	p.Message = unscheduled
	p.signing.Restart()
	p.requestPartials()
	return true
}
