package handover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// handOver signs the next epoch's watermark for each switch that allows it. We promise that our old share signs only
// under that watermark, so the limit is enforced and saved before the promise is signed.
func (a *Agent) handOver(now duty.Epoch) {
	ready := a.ready(now)
	if len(ready) == 0 {
		return
	}
	judge := a.NewJudge()
	judge.prepare() // before the share database is locked
	refusals := make([]error, len(ready))
	a.UpdateEach(refusals, func(c *sharedb.Contents, i int) (changed bool, _ error) {
		return judge.accept(c, ready[i].finalSwitch, now)
	})
	identity, chain := a.ShareDB.Contents().Identity, a.Host.Chain()
	for i, s := range ready {
		if refusals[i] != nil {
			a.mu.Lock()
			s.roundOf(now).waits = refusals[i]
			a.mu.Unlock()
			continue
		}
		a.Log.Info("we hand a validator over", "key", s.key, "generation", s.Generation, "members", s.members.IDs(),
			"epoch", now+1)
		ours := s.statement(chain, now+1).Sign(a.self.ID, identity)
		a.mu.Lock()
		s.add(now, ours)
		s.round.waits, s.round.signedAt = nil, time.Now()
		a.mu.Unlock()
	}
}

// ready returns the switches that we have yet to sign in this epoch, and for which the other parties have done their part.
func (a *Agent) ready(now duty.Epoch) (ready []*openSwitch) {
	c := a.ShareDB.Contents()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.switches {
		if !s.isDue(now) {
			continue
		}
		r := s.roundOf(now)
		if sharing, share := c.ShareOf(s.key, s.logged.Sharing); share != nil {
			s.sharing, r.proved[a.self.ID] = sharing, true
		}
		if !slices.Contains(s.former, a.self) || s.logged.OfOldLog() || s.handovers != nil || r.has(a.self.ID) {
			continue
		}
		if err := a.checkParties(c, s, now); err != nil {
			r.waits = err
		} else {
			ready = append(ready, s)
		}
	}
	return ready
}

// checkParties is all that needs neither our beacon node nor the engine. The caller holds the lock.
func (a *Agent) checkParties(c *sharedb.Contents, s *openSwitch, now duty.Epoch) error {
	if agreed := len(s.agreed); agreed < 2*s.former.F() {
		return fmt.Errorf("only %d of the other members say that the switch is final", agreed)
	}
	if !a.hasBegun(c, s, now) {
		return errors.New("our own generation has not begun")
	}
	// We check no proof of a switch that we put off, so only proofs that have not come say more.
	if a.putsOff(c, s) && (s.isStop() || s.followed || len(s.round.unchecked) >= s.lackingProofs()) {
		a.putOffTo = now + 1
		return errors.New("its members have too many handovers for this epoch, so it waits for the next")
	}
	if err := a.checkSuccessors(s); err != nil {
		return err
	}
	if err := a.checkIzarKey(c, s, now); err != nil {
		return err
	}
	// This is no rule of safety. A limit that the others cannot follow in time would stop the validator for an epoch.
	chain, left := a.Host.Chain(), a.leftOf(now)
	if _, stored := c.Limit(s.ending()); !stored && left < Margin(chain, s.former.F(), len(s.round.handovers)) {
		return errors.New("the next epoch is about to begin, so the other members could not follow us in time")
	}
	return nil
}

// checkIzarKey holds a handover up only while the former committee signs, and is the better one. model/waiting has the search.
func (a *Agent) checkIzarKey(c *sharedb.Contents, s *openSwitch, now duty.Epoch) error {
	_, stored := c.Limit(s.ending())
	if a.CheckIzarKey == nil || c.IzarKey(s.key) == nil || s.followed || stored {
		return nil
	}
	lack := a.CheckIzarKey(s.pool, s.GenerationName)
	if lack == nil || a.isShutOut(c, s) {
		return nil
	}
	if a.stoppedMembers(c, s, now) <= s.former.F() {
		s.signedIn = now
		return lack
	}
	// One failed attestation may be chance, but a handover is for good.
	if s.signedIn = cmp.Or(s.signedIn, now); len(s.round.handovers) > 0 || now >= s.signedIn+2 {
		return nil
	}
	return lack
}

// isShutOut reports whether we have long failed the start check of the generation that a switch ends. After a start with no
// proof, an overdue switch has that effect for good.
func (a *Agent) isShutOut(c *sharedb.Contents, s *openSwitch) bool {
	const slotsToPass = 3
	if v := c.Validators.Get(s.key); !v.Indexed || a.Uncleared == nil || !slices.Contains(a.Uncleared(), v.Index) {
		s.unclearedAt = time.Time{}
		return false
	}
	if s.unclearedAt.IsZero() {
		s.unclearedAt = time.Now()
	}
	return time.Since(s.unclearedAt) >= slotsToPass*a.Host.Chain().SlotLength
}

// stoppedMembers counts the other former members that do not sign in the generation which a switch ends.
func (a *Agent) stoppedMembers(c *sharedb.Contents, s *openSwitch, now duty.Epoch) (stopped int) {
	local, unlinked, v := c.LocalIDs(), a.Host.Unlinked(), c.Validators.Get(s.key)
	for _, member := range s.former {
		peer := local[member.Identity]
		if s.round.has(member.ID) || slices.Contains(unlinked, peer) || v.Indexed && a.Missed != nil && a.Missed(peer, v.Index, now) {
			stopped++
		}
	}
	return stopped
}

// hasBegun reports whether the generation that a switch ends has begun. Until then, the one before it may still sign.
func (a *Agent) hasBegun(c *sharedb.Contents, s *openSwitch, now duty.Epoch) bool {
	own := s.Generation - 1
	if own == 0 {
		return s.begunBy0 <= now
	}
	if v, known := c.Of(s.pool, s.key); known && v.Latest(own) != nil {
		return v.Latest(own).LowWatermark.Target <= now
	}
	before := a.switches[s.at(own)]
	return before != nil && before.from != 0 && before.from <= now
}

// checkSuccessors fails unless the new members can take the key, or can at least hand it on.
func (a *Agent) checkSuccessors(s *openSwitch) error {
	present := 0
	for _, member := range s.members {
		if s.round.proved[member.ID] || s.followed && (s.round.answered[member.ID] || member == a.self) {
			present++
		}
	}
	if !s.isStop() && !s.isLed() && present < s.members.Threshold() {
		return fmt.Errorf("only %d of its %d new members have proved their shares", present, len(s.members))
	}
	return nil
}
