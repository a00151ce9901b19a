package engine

import (
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// fence is the slot through which we assume that we have signed anything, and forgotten it. The guard enforces it.
//
// It goes up at the latest slot that anything suggests, so a clock that was ahead puts it in the future.
// It may then move back, but only to a slot that surely was no earlier than the real one when it went up.
type fence struct {
	up     bool // false only if we have run since before genesis
	slot   duty.Slot
	raised raising
}

// raising is what is known of the moment at which the fence last went up.
type raising struct {
	at        time.Duration // on the monotonic clock
	clockSlot duty.Slot     // what our wall clock showed, with the skew added

	// Bounds on the slot that it really was. If they cross, a clock went back, whoever agrees with it, and the fence stays.
	earliest duty.Slot // one that was known to have begun
	latest   duty.Slot // at first the fence's own; the beacon node's later answers bring it down
}

// raiseFence assumes that we may have signed anything up to now. beaconSlot is 0, or one that the beacon node has reached.
func (e *Engine) raiseFence(beaconSlot duty.Slot) { e.raiseFenceAsOf(e.now, beaconSlot) }

func (e *Engine) raiseFenceAsOf(t Instant, beaconSlot duty.Slot) {
	clockSlot, started := e.Chain.SlotAt(t.Wall.Add(e.MaxSkew))
	if !started && beaconSlot == 0 && e.slot == nil && !e.fence.up {
		return // nothing can have been signed before genesis
	}
	s := max(clockSlot, beaconSlot, e.fence.slot)
	if e.slot != nil {
		s = max(s, e.slot.number) // the clock may have gone back
	}
	e.fence.raised = raising{at: t.Mono, clockSlot: clockSlot, earliest: e.clock.confirmed, latest: s}
	e.placeFence(s)
	if e.slot != nil {
		e.settle(e.Chain.Start(e.slot.number + 1)) // while we still know what was done
	}
	e.slot = nil
	e.keepTime()
}

// narrow counts back from the beacon node's slot to the moment of the raising. That our clock
// is in the right slot now does not show that it was then, so the later of the two counts.
func (r *raising) narrow(c *duty.Chain, answer BeaconSlot) {
	if answer.Ask.At >= r.at {
		r.latest = min(r.latest, max(r.clockSlot, latestSlotBefore(c, answer.Slot, answer.Ask.At-r.at)))
	}
}

// latestSlotBefore returns the latest slot that it can have been, elapsed before a moment in slot s or earlier.
// A thousandth is taken off, since the monotonic clock may run fast.
func latestSlotBefore(c *duty.Chain, s duty.Slot, elapsed time.Duration) duty.Slot {
	latest, _ := c.SlotAt(c.Start(s + 1).Add(elapsed/1000 - elapsed - time.Nanosecond))
	return latest
}

// moveFenceBack lets a fence that was put too late give way, once the
// beacon node and most peers agree with the clock that we have now.
func (e *Engine) moveFenceBack() {
	r := e.fence.raised
	if e.slot != nil && e.fenceCostsMoreThan(r.latest) && e.clock.agreed() && r.latest >= r.earliest {
		e.head = min(e.head, e.slot.number)
		e.placeFence(r.latest)
		e.plan()
		e.askAround()
	}
}

// fenceCostsMoreThan reports whether a fence for an earlier slot would let us do duties that this one does not.
// One whose slot is over still blocks the attestations of its epoch.
func (e *Engine) fenceCostsMoreThan(earlier duty.Slot) bool {
	if !e.over(e.fence.slot) {
		return e.fence.slot > earlier
	}
	epoch := e.Chain.EpochOf(e.fence.slot)
	return epoch > e.Chain.EpochOf(earlier) && epoch == e.Chain.EpochOf(e.slot.number)
}

// placeFence puts the fence at a slot, and begins the catch-up afresh.
func (e *Engine) placeFence(s duty.Slot) {
	e.Guard.Fence(s)
	e.fence.up, e.fence.slot = true, s
	e.catchUp.blocked = nil
	for _, v := range e.Cluster.Validators() {
		e.catchUp.blocked = append(e.catchUp.blocked, v.Index)
	}
	for _, p := range e.peers {
		p.catchUp.final, p.catchUp.nextAnswer = false, 0
	}
	e.notice(slog.LevelInfo, "fenced through slot %d; we will catch up with the other members once it is over", s)
}
