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
	attestingPayload              // what is then left of the slot, since gossip takes the vote until its end
	closing                       // the slot's last third, even if the attestations may take the whole slot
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
	case closing:
		return end.Add(-c.SlotLength / 3), end
	case idling:
		return c.Due(s).Add((c.SlotLength - c.DeadlineIn(s)) / 2), end
	case revealing:
		return start, start.Add(c.payloadDeadline(s))
	case attestingPayload:
		return start.Add(c.payloadDeadline(s)), end
	}
	return start, c.Due(s)
}

// LongestBlockDelay returns the longest Policy.BlockDelay: half of a proposal's time under Gloas.
func (c *Chain) LongestBlockDelay() time.Duration {
	length := min(c.Deadline, cmp.Or(c.ProposalDeadline, c.Deadline))
	return (length * gloasRules.deadlineShare / wholeSlot / 2).Round(time.Millisecond)
}

// payloadDeadline returns how far into a slot its payload is due. On Ethereum, the attestations are due then too.
// A test network may give those longer, and the payload then has as long.
func (c *Chain) payloadDeadline(s Slot) time.Duration {
	return max(c.SlotLength*c.RulesAt(s).payloadDue/wholeSlot, c.DeadlineIn(s))
}

// BlobsDue returns from when a payload attestation may say that a slot's blobs have not come.
// That is halfway from the payload's deadline to the slot's end: PAYLOAD_ATTESTATION_DUE_BPS on Ethereum.
func (c *Chain) BlobsDue(s Slot) time.Time {
	return c.Start(s).Add((c.payloadDeadline(s) + c.SlotLength) / 2)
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
