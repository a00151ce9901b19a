package handover

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Margin allows each member a tick to judge. With many keys, each has a backlog, and takes far longer.
// So a member measures how long its own handovers wait for their certificates, and is the first to hand a key over only
// while a few such waits still fit into the epoch. It follows others as late as ever, since their limits stand.

// pace is the longest time from one of our handovers to its saved certificate, in an epoch and in the one before.
type pace struct {
	epoch         duty.Epoch
	present, last time.Duration
}

func (p *pace) note(now duty.Epoch, took time.Duration) {
	switch now {
	case p.epoch:
	case p.epoch + 1:
		*p = pace{epoch: now, last: p.present}
	default:
		*p = pace{epoch: now}
	}
	p.present = max(p.present, took)
}

// noteCertified ends the wait of our handover, if a round has one.
func (p *pace) noteCertified(r *round) {
	if !r.signedAt.IsZero() {
		p.note(max(r.epoch, p.epoch), time.Since(r.signedAt))
		r.signedAt = time.Time{}
	}
}

// hasTimeToLead reports whether a handover that we begin now would end well within the epoch.
// In the epoch's first half it always says so, so that neither a liar nor a stuck key holds up the others for good.
// With no wait measured it says so only then, unless we have put a handover off in the epoch before.
func (a *Agent) hasTimeToLead(now duty.Epoch) bool {
	const waitsToFit = 3 // a new share also needs its plan before the epoch begins
	if !a.manyDue(now) {
		return true
	}
	a.pace.note(now, 0)
	longest := max(a.pace.present, a.pace.last)
	a.mu.Lock()
	for _, s := range a.switches {
		if r := &s.round; r.epoch == now && !r.signedAt.IsZero() {
			longest = max(longest, time.Since(r.signedAt))
		}
	}
	a.mu.Unlock()
	chain := a.Host.Chain()
	half := time.Duration(chain.SlotsPerEpoch) * chain.SlotLength / 2
	if longest == 0 {
		return a.putOffTo == now || a.leftOf(now) >= half
	}
	// The first waits of a burst are its shortest. So the last slot is left to those who follow, also where Margin is less.
	return a.leftOf(now) >= min(max(waitsToFit*longest, chain.SlotLength), half)
}

// putsOff reports whether a switch waits for the next epoch, since no member has a limit at stake. The caller holds the lock.
func (a *Agent) putsOff(c *sharedb.Contents, s *openSwitch) bool {
	if a.mayLead || len(s.round.handovers) > 0 {
		return false
	}
	_, stored := c.Limit(s.ending())
	return !stored
}
