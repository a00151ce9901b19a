package poolstate

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Version 2 of the fold has the rules of version 1. It only keeps v0.3.1 from reading on, so that no restored image of that
// release can break the promises of a sealed plan or of a note on leaves.

// HasShutOutOldReaders reports whether the log has come to where v0.3.1 cannot follow.
func (s *State) HasShutOutOldReaders() bool {
	return s.Definition.FoldVersion > 1 || s.firstUnreadable != nil
}

// OldReaders says how far v0.3.1 can read, for one operator's generations. Once they are shut out, it never changes.
func (s *State) OldReaders(operator manifest.Key) slashing.OldReaders {
	if s.Definition.FoldVersion > 1 {
		return slashing.OldReaders{ReadNothing: true}
	}
	old, end := slashing.OldReaders{ReadOn: true, SeeEnd: map[cluster.GenerationID]bool{}}, s.Records+1
	if first := s.firstUnreadable; first != nil {
		old.ReadOn, old.StopIn, end = false, s.epochAt(first.Time), first.Records
	}
	for v := range s.Concerning(operator) {
		for next := 1; next < len(v.Generations) && v.Generations[next].Record < end; next++ {
			old.SeeEnd[cluster.GenerationID{PublicKey: v.PublicKey, Generation: uint32(next - 1)}] = true
		}
	}
	return old
}
