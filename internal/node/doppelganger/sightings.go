package doppelganger

import (
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Sightings has the epochs in which other members say that they saw a key live elsewhere. The owner may take such a key for
// refused, and leave its old client running. So a member that has missed that epoch does not pass the key by itself.
// One that has watched it goes by its own node, so a liar stops nobody who was there.
// It also has the checks that enough others have passed, and the passes of an earlier release that a member disputes.
// The zero value is ready, and is safe for concurrent use.
type Sightings struct {
	mu       sync.Mutex
	liveIn   map[Verdict]map[manifest.Key]duty.Epoch
	passed   map[Verdict]bool
	disputed map[Verdict]bool
	disputes chan struct{}
}

// Note takes one operator's word, if that operator is a member of the import.
func (s *Sightings) Note(c *sharedb.Contents, from manifest.Key, of Verdict, liveIn duty.Epoch) {
	isDispute := of.canBeTakenBack(c)
	if !isDispute && !of.isAwaited(c) || !of.hasMember(c, from) {
		return
	}
	defer s.lock()()
	if isDispute {
		s.disputed[of] = true
		wait.Signal(s.disputes)
		return
	}
	if s.liveIn[of] == nil {
		s.liveIn[of] = map[manifest.Key]duty.Epoch{}
	}
	s.liveIn[of][from] = liveIn
}

func (s *Sightings) lock() (unlock func()) {
	s.mu.Lock()
	if s.liveIn == nil {
		s.liveIn, s.passed, s.disputed = map[Verdict]map[manifest.Key]duty.Epoch{}, map[Verdict]bool{}, map[Verdict]bool{}
		s.disputes = make(chan struct{}, 1)
	}
	return s.mu.Unlock
}

func (s *Sightings) notePassed(of Verdict) {
	defer s.lock()()
	s.passed[of] = true
}

// havePassed reports whether the others' verdicts would end our check, if the logs allowed.
func (s *Sightings) havePassed(imported *sharedb.CertifiedShare) bool {
	defer s.lock()()
	return s.passed[Verdict{imported.PublicKey, imported.CheckName()}]
}

func (s *Sightings) onDispute() <-chan struct{} {
	defer s.lock()()
	return s.disputes
}

func (s *Sightings) takeDisputed() []Verdict {
	defer s.lock()()
	defer clear(s.disputed)
	return slices.Collect(maps.Keys(s.disputed))
}

// Tidy forgets the checks that are over.
func (s *Sightings) Tidy(c *sharedb.Contents) {
	defer s.lock()()
	maps.DeleteFunc(s.liveIn, func(of Verdict, _ map[manifest.Key]duty.Epoch) bool { return !of.isAwaited(c) })
	maps.DeleteFunc(s.passed, func(of Verdict, _ bool) bool { return !of.isAwaited(c) })
}

func (s *Sightings) of(imported *sharedb.CertifiedShare) []duty.Epoch {
	if s == nil {
		return nil
	}
	defer s.lock()()
	return slices.Collect(maps.Values(s.liveIn[Verdict{imported.PublicKey, imported.CheckName()}]))
}
