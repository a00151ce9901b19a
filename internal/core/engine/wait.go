package engine

import (
	"cmp"
	"iter"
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
func (r *roster) waitFor(duties iter.Seq[duty.Duty]) time.Duration {
	var shortest, longest time.Duration
	for d := range duties {
		if !d.Kind.WaitsForHead() || r.validatorOf(d) == nil {
			continue
		}
		wait := r.policyOf(d).AttestationWait
		if wait == 0 || wait >= r.cfg.Chain.Deadline {
			wait = r.ownWait
		}
		shortest = min(cmp.Or(shortest, wait), wait)
		longest = max(longest, wait)
	}
	return min(max(r.ownWait, shortest), cmp.Or(longest, r.ownWait))
}

// waitForBlock ends the slot's own wait for its block, if the time for that has come.
func (s *slot) waitForBlock() {
	s.waitEndsAt = s.waitEnds(s.cfg.AttestationWait)
	if s.waitOver || s.step.Reached(s.waitEndsAt) {
		s.endWait()
	}
}

func (s *slot) endWait() {
	s.waitOver, s.waitEndsAt = true, time.Time{}
}

// waitEnds returns when a wait for the slot's block ends. The wait goes by the beacon nodes' clocks.
// A member whose own clock is a little ahead would otherwise offer the old head just before the block comes.
// A member whose clock is a little behind would leave the others too little time before their deadline.
func (s *slot) waitEnds(wait time.Duration) time.Time {
	lead := min(s.recovery.Clock.Lead(), (s.cfg.Chain.DeadlineIn(s.number)-wait)/2)
	return s.cfg.Chain.Start(s.number).Add(wait + lead)
}
