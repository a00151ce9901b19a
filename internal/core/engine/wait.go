package engine

import (
	"cmp"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the wait for the slot's block. Each pool sets its own, and must not decide another pool's.
//
// So each task waits as long as its own pool says, and tasks with different waits get their own answers of the node.
// But a node may keep its first answer for the whole slot. A wait that is shorter than the operator's own therefore
// holds only as far as no other pool with a vote in the slot wants a longer one.

// waitFor returns the wait for votes that must share one: of all that their pools want, the nearest to our own.
// Where the pools want both more and less, it is our own. It is a time before Gloas, as the settings are.
func (e *Engine) waitFor(duties []duty.Duty) time.Duration {
	var shortest, longest time.Duration
	for _, d := range duties {
		if !d.Kind.WaitsForHead() || e.validatorOf(d) == nil {
			continue
		}
		wait := e.policyOf(d).AttestationWait
		if wait == 0 || wait >= e.Chain.Deadline {
			wait = e.ownWait
		}
		shortest = min(cmp.Or(shortest, wait), wait)
		longest = max(longest, wait)
	}
	return min(max(e.ownWait, shortest), cmp.Or(longest, e.ownWait))
}

// setWait gives a vote's task the wait of its own duties, unless the task has begun.
func (e *Engine) setWait(t *task) {
	if !t.ID.Kind.WaitsForHead() || t.agreement != nil || t.waitOver {
		return
	}
	least := min(e.AttestationWait, e.Chain.Hasten(e.ownWait, t.ID.Slot))
	t.wait = max(least, e.Chain.Hasten(e.waitFor(t.Duties), t.ID.Slot))
	t.Pace.Ready = t.Pace.Opens.Add(t.wait)
}

// opened reports whether a task waits no longer for the slot's block.
func (e *Engine) opened(t *task) bool {
	switch {
	case !t.ID.Kind.WaitsForHead():
		return true
	case t.wait == e.AttestationWait:
		t.waitOver = e.slot.waitOver
	case !t.waitOver:
		t.waitOver = e.heads.Latest().Slot >= e.slot.number || e.step.Awaited(e.waitEnds(t.wait))
	}
	return t.waitOver
}

// fetchKeyOf names the answer that a task goes by. If the block comes within every wait, all tasks share one.
func (e *Engine) fetchKeyOf(t *task) fetchKey {
	if !t.ID.Kind.WaitsForHead() || e.slot.blockInTime && t.wait > e.AttestationWait {
		return fetchKey{Query: t.query}
	}
	return fetchKey{t.query, t.wait - e.AttestationWait}
}

// waitForBlock ends the slot's own wait for its block, if the time for that has come.
func (e *Engine) waitForBlock() {
	e.slot.waitOver = e.slot.waitOver || e.step.Awaited(e.waitEnds(e.AttestationWait))
}

// waitEnds returns when a wait for the slot's block ends. The wait goes by the beacon nodes' clocks.
// A member whose own clock is a little ahead would otherwise offer the old head just before the block comes.
// A member whose clock is a little behind would leave the others too little time before their deadline.
func (e *Engine) waitEnds(wait time.Duration) time.Time {
	lead := min(e.recovery.Clock.Lead(), (e.Chain.DeadlineIn(e.slot.number)-wait)/2)
	return e.Chain.Start(e.slot.number).Add(wait + lead)
}
