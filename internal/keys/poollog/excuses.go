package poollog

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// No clock shows a brief snapshot, so its lost vote must have reached an honest witness that it tells again. This file
// has that part of rule 9.
//
// A witness tells all others of a vote. It may excuse a silent one, but does without it only after a Pause. So a snapshot
// from before the excuse is old enough for the clocks to show it. A later one knows whom its lost vote may have missed.

const (
	// Pause is LongestLag, and what two sound clocks may differ by.
	Pause = LongestLag + 2*time.Second
	// A witness that comes and goes could impose a Pause on every other vote. So its excuse ends a few times, and then
	// once in a while.
	returnsAtOnce = 3
	returnEvery   = 2 * time.Minute
)

// excuse goes by the monotonic clock.
type excuse struct {
	since       time.Time          // zero once it has ended
	among       manifest.Committee // new witnesses were told nothing yet, so they take a new Pause
	lastTelling uint64             // the last that began before its end
	usedUntil   time.Time          // until when the witness has used up its returns
}

// isDoubted reports whether a vote that we have lost may have missed a witness. Only a telling that began after the end
// of its excuse can show that we have lost none.
func (s *Start) isDoubted(m manifest.Member) bool {
	e, wasExcused := s.excuses[m]
	return wasExcused && (!e.since.IsZero() || e.lastTelling >= s.told.confirmed)
}

// Doubted returns the witnesses whose echoes show nothing for now.
func (s *Start) Doubted(witnesses manifest.Committee) (doubted manifest.Committee) {
	for _, m := range witnesses {
		if s.isDoubted(m) {
			doubted = append(doubted, m)
		}
	}
	return doubted
}

// WouldShowLoss reports whether 2f witnesses have echoed, and any lost vote has reached f+1 of them.
func (s *Start) WouldShowLoss(witnesses, echoed manifest.Committee) bool {
	return len(echoed) >= witnesses.Threshold()-1 && len(echoed)-len(s.Doubted(echoed)) > witnesses.F()
}

// Silent returns the other witnesses that have not echoed. It leaves out those that we do without on the guardian's
// word, since a snapshot then counts as one of f faults.
func (s *Start) Silent(witnesses, echoed manifest.Committee) (silent manifest.Committee) {
	for _, m := range witnesses {
		if m != s.self && !echoed.Has(m.ID) && (!s.gone[m] || s.answered[m]) {
			silent = append(silent, m)
		}
	}
	return silent
}

// Excuse begins the Pause for each silent witness for which none has begun.
func (s *Start) Excuse(witnesses, silent manifest.Committee, now time.Time) {
	for _, m := range silent {
		if e := s.excuses[m]; e.since.IsZero() || !e.among.Equal(witnesses) {
			e.since, e.among = now, witnesses
			s.excuses[m] = e
		}
	}
}

// PauseLeft returns how long a vote must still wait for the silent witnesses, if all of them are excused.
// It does not wait for one that the guardian takes off the witnesses with that very entry: as for the word that a
// witness is gone, the guardian answers for its silence.
func (s *Start) PauseLeft(witnesses, silent manifest.Committee, now time.Time) (left time.Duration, excused bool) {
	for _, m := range silent {
		e := s.excuses[m]
		if e.since.IsZero() || !e.among.Equal(witnesses) {
			return 0, false
		}
		if s.staying == nil || slices.Contains(s.staying, m.ID) {
			left = max(left, Pause-now.Sub(e.since))
		}
	}
	return left, true
}

// noteVote is told the entry of each vote that is saved.
func (s *Start) noteVote(entry *Entry) {
	s.staying = nil
	if entry.Mandate != nil && len(entry.Mandate.Witnesses) > 0 {
		s.staying = entry.Mandate.Witnesses
	}
}

// EndExcuse is for a witness that has echoed. It reports whether an excuse has ended.
func (s *Start) EndExcuse(m manifest.Member, now time.Time) bool {
	e := s.excuses[m]
	if e.usedUntil.Before(now) {
		e.usedUntil = now
	}
	if e.since.IsZero() || e.usedUntil.Sub(now) > (returnsAtOnce-1)*returnEvery {
		return false
	}
	s.excuses[m] = excuse{lastTelling: s.told.number, usedUntil: e.usedUntil.Add(returnEvery)}
	return true
}
