package engine

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the families that need no consensus, since each of their duties can have only one message.

// plainRules sign that message, and submit the signature. A builder registration needs no more.
type plainRules struct{ *task }

func (p plainRules) settle() {
	if p.may(toBeginUnanswered) {
		p.Message = p.onlyMessage()
	}
}

func (p plainRules) onlyMessage() duty.Message {
	return p.Duties[0].OnlyMessage(p.Chain, p.slot.roster.proposerConfigOf(p.Duties[0]))
}

func (p plainRules) receive(f taskFrame) (taken bool) {
	switch frame := f.frame.(type) {
	case wire.SigningFrame:
		return p.signing.Receive(f.from.id, frame)
	case *wire.Consensus, *wire.Offer:
		return false
	}
	p.slot.peers.dropMalformed(f.from.id, errNoBody)
	return true
}

func (p plainRules) prepare()          { p.signing.Prepare() }
func (plainRules) reschedule()         {}
func (plainRules) atRest() bool        { return false }
func (plainRules) keepStep()           {}
func (plainRules) conclude()           {}
func (plainRules) holdsBack() bool     { return false }
func (plainRules) owesNothing() bool   { return false }
func (plainRules) describe(*DutyTrace) {}
func (plainRules) retire()             {}

// These implement signing.Task.

func (p plainRules) Use(signed duty.Signed) { p.submit(signed, nil) }
func (plainRules) VotedFor() duty.Message   { return nil }
func (p plainRules) MayBegin() bool         { return !p.lends() && p.may(toBeginUnanswered) }
func (p plainRules) HoldsFrames() bool      { return p.slot.inbox.has(p.ID) }

// Concurs is false of a member that has sent nothing, and so may be dead.
func (p plainRules) Concurs(id cluster.OperatorID) bool { return p.Heard.Has(p.Committee.Position(id)) }

func (p plainRules) DeliverHeld(wanted func(wire.TaskFrame) bool) {
	p.slot.inbox.release(p.ID, func(f taskFrame) bool { return wanted(f.frame) && p.deliver(f) })
}

// steppingStoneRules are for a signature that another duty needs for its query: a RANDAO reveal or a selection.
type steppingStoneRules struct {
	plainRules
	next duty.Kind
}

// settle: a lender leaves out a reveal that was whole in the slot before. The others would take it for a sign that its node builds.
func (s steppingStoneRules) settle() {
	if !s.lends() || !s.slot.hasNeeded(s.Duties[0].As(s.next)) {
		s.plainRules.settle()
	}
}

func (s steppingStoneRules) Use(signed duty.Signed) { s.slot.wake(signed.Duty.As(s.next)) }

// earlyRevealRules keep a RANDAO reveal for the next slot.
type earlyRevealRules struct{ plainRules }

func (earlyRevealRules) Use(duty.Signed) {}
func (e earlyRevealRules) retire()       { e.slot.groundwork.keepEarlyReveal(e.task) }

// earlySelectionRules learn in time whether a validator will aggregate.
type earlySelectionRules struct{ plainRules }

func (e earlySelectionRules) Use(signed duty.Signed) {
	e.slot.groundwork.onEarlySelection(signed.Duty, signed.Signature)
}

// authRules keep a builder's auth for its proposal.
type authRules struct{ plainRules }

func (a authRules) Use(signed duty.Signed) { a.slot.groundwork.keepAuth(signed) }
