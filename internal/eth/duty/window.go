package duty

import (
	"cmp"
	"time"
)

// phase is the part of a slot in which a kind of duty is done.
type phase uint8

const (
	attesting        phase = iota // from the slot's start until aggregation starts
	proposing                     // from the slot's start, and on a real chain half as long
	aggregating                   // the rest of the slot
	idling                        // the second half of that rest, when the aggregates are out of the way
	revealing                     // from the slot's start until its payload is due
	attestingPayload              // from then until the payload attestations are due
)

// Unhurried reports whether nobody waits for the signature within its slot.
func (k Kind) Unhurried() bool { return kinds[k].phase == idling }

// Window returns from when and until just before when a slot's duties of one kind are done.
func (c *Chain) Window(k Kind, s Slot) (opens, due time.Time) {
	start, end := c.Start(s), c.Start(s+1)
	switch kinds[k].phase {
	case proposing:
		return start, start.Add(c.Hasten(min(c.Deadline, cmp.Or(c.ProposalDeadline, c.Deadline)), s))
	case aggregating:
		return c.Due(s), end
	case idling:
		return c.Due(s).Add((c.SlotLength - c.DeadlineIn(s)) / 2), end
	case revealing:
		return start, c.into(s, c.RulesAt(s).payloadDue)
	case attestingPayload:
		rules := c.RulesAt(s)
		return c.into(s, rules.payloadDue), c.into(s, rules.payloadAttestationDue)
	}
	return start, c.Due(s)
}

// into returns the moment that lies so many basis points into a slot.
func (c *Chain) into(s Slot, basisPoints time.Duration) time.Time {
	return c.Start(s).Add(c.SlotLength * basisPoints / wholeSlot)
}

// DueAt returns the moment from which a duty may no longer be signed.
func (c *Chain) DueAt(d Duty) time.Time {
	_, due := c.Window(d.Kind, d.Slot)
	return due
}

// InWindow reports whether a slot's duties of one kind may be signed at t.
// It allows any time from the slot's start, even before the window opens, so that a peer whose clock is a little ahead is not refused.
func (c *Chain) InWindow(k Kind, s Slot, t time.Time) bool {
	current, ok := c.SlotAt(t)
	return ok && current == s && t.Before(c.DueAt(Duty{Kind: k, Slot: s}))
}
