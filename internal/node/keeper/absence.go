package keeper

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the worker's signs of life. A gap in them is an absence, in which a copy of the operator may have run.
// Nothing on this machine shows whether one has. All times are on the monotonic clock.

// Starting says that the worker runs, and that its start has no proof yet. Call it before each Prove, and often while the
// worker waits for its first beacon node.
func (s *Stamps) Starting(now time.Duration) {
	if s.link == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wasAway = s.wasAway || now-s.link.Page.heardUntil() > recovery.CopyDelay
	s.link.Page.waiting.Store(int64(now))
}

// NoteAbsence says that the worker runs, and that nobody hears it. The page keeps that for the next worker too.
func (s *Stamps) NoteAbsence() {
	if s.link != nil {
		s.link.Page.unheard.Store(true)
	}
}

// Expect says when the worker next looks at its clocks, so that the keeper may sleep until then.
func (s *Stamps) Expect(now, due time.Duration) {
	if s.link == nil {
		return
	}
	s.link.Page.due.Store(int64(due))
	s.link.Page.lastDue.Store(int64(due))
	if grace := s.alarmAt - due; grace < leastGrace || grace > mostGrace {
		s.alarmAt = due + mostGrace - leastGrace
		s.link.SetAlarm(s.alarmAt - now)
	}
}

// Hold says that the worker is heard in an epoch, so that no copy which is launched from now on owns it.
func (s *Stamps) Hold(through duty.Epoch) {
	if s.link != nil {
		s.link.Page.held.Store(uint64(through))
	}
}

// matchAfterAbsence compares the keeper's stamp with the store. The match holds only up to an epoch, so the stamp is not
// kept: Place makes the next one.
func (s *Stamps) matchAfterAbsence(kept stamp, found bool) recovery.Match {
	// A stamp in the TPM can prove a copy's start, which then owns its start epoch. So only the TPM can tell.
	if !found || kept.digest != s.stamp.digest || s.chip != nil && !s.chip.leftBlank.Load() {
		return recovery.Match{}
	}
	return recovery.Match{Matches: true, Doubt: kept.doubt, Away: true, Held: duty.Epoch(s.link.Page.held.Load())}
}
