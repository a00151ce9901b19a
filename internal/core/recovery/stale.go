package recovery

import "time"

// This file tells a node that has sent stale Date headers for a moment from one whose clock has jumped.
// In both cases a reading leaps ahead of the one before. After stale headers, it only returns to where the node was.

const (
	// longestStale is for how long a node may send stale headers. After that, we take it that its clock was set back.
	longestStale = 10 * time.Second
	// staleAsking is for how long a node is asked again and again, after a spell has begun or ended, while it has a veto.
	staleAsking = 2 * time.Second
)

// staleSpell is a run of readings that lie behind the time that the node had shown before.
type staleSpell struct {
	origin time.Time     // the node's measuredOrigin before the spell. Zero: the last reading was not behind
	since  time.Duration // when its first reading was answered, on the monotonic clock

	askUntil time.Duration // until then, the next reading may well end a veto
}

// noteStaleness begins or ends a spell, by a new reading.
func (n *nodeClock) noteStaleness(r Reading) {
	behind := r.hasSay() && !n.measuredOrigin.IsZero() && r.latestAt(r.Answered).Before(n.measuredOrigin.Add(r.Answered))
	switch {
	case !behind:
		n.stale.origin = time.Time{}
	case n.stale.origin.IsZero():
		n.stale = staleSpell{origin: n.measuredOrigin, since: r.Answered, askUntil: r.Answered + staleAsking}
	}
}

// leaps reports whether a reading is further ahead of the last one than a header that is kept for a second explains.
func (n *nodeClock) leaps(r Reading) bool {
	return n.heardSinceStart && n.last.hasSay() && r.Date.After(n.last.latestAt(r.Answered).Add(dateAge))
}

// onlyReturns reports whether a reading ends a short spell, agrees with our wall clock, and would not have leapt
// without that spell.
func (n *nodeClock) onlyReturns(r Reading, now Instant) bool {
	return !n.stale.origin.IsZero() && n.last.Answered-n.stale.since <= longestStale &&
		r.origin().Sub(n.stale.origin) <= dateAge && r.origin().Sub(now.origin()) <= healthyGap
}

// checkAgain has the open slot wait for a request at the node's next second, after the reading with which it returned.
// That reading came at any moment of a second, and so cannot show a short snapshot. The check lasts until the node names
// that second, since it may be busy again.
func (n *nodeClock) checkAgain(r Reading, slot openSlot) {
	n.stale.askUntil = r.Answered + staleAsking
	n.inSlot.checked = false
	if late := r.Answered - n.checkAt(slot); !slot.start.IsZero() && late >= 0 {
		n.inSlot.putOff += late.Truncate(time.Second) + time.Second
	}
	if slot.measurable {
		n.inSlot.awaited = slot.start.Add(n.inSlot.putOff)
	}
}

// owesCheck reports whether the node has returned in the open slot, and has not passed the slot's check since.
func (n *nodeClock) owesCheck() bool { return !n.inSlot.awaited.IsZero() && !n.inSlot.checked }
