package doppelganger

import (
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Sightings has the epochs in which other members say that they saw a key live elsewhere. The owner may take such a key for
// refused, and leave its old client running. So a member that has missed that epoch does not pass the key by itself.
// One that has watched it goes by its own node, so a liar stops nobody who was there.
// The zero value is ready, and is safe for concurrent use.
type Sightings struct {
	mu     sync.Mutex
	liveIn map[Verdict]map[manifest.Key]duty.Epoch
}

// Note takes one operator's word, if that operator is a member of the import.
func (s *Sightings) Note(c *sharedb.Contents, from manifest.Key, of Verdict, liveIn duty.Epoch) {
	if !of.countsFrom(c, from) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.liveIn == nil {
		s.liveIn = map[Verdict]map[manifest.Key]duty.Epoch{}
	}
	if s.liveIn[of] == nil {
		s.liveIn[of] = map[manifest.Key]duty.Epoch{}
	}
	s.liveIn[of][from] = liveIn
}

// Tidy forgets the checks that are over.
func (s *Sightings) Tidy(c *sharedb.Contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.liveIn, func(of Verdict, _ map[manifest.Key]duty.Epoch) bool { return !of.isAwaited(c) })
}

func (s *Sightings) of(imported *sharedb.CertifiedShare) []duty.Epoch {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.liveIn[Verdict{imported.PublicKey, imported.CheckName()}]))
}
