package poollog

import (
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// beginsChain reports whether the mandate is a takeover that begins a new chain of mandates. Such a takeover names its
// kept entry as the previous mandate. Earlier builds named none, and logs with their takeovers fold as they always did.
func (m *Mandate) beginsChain() bool {
	return m.Takeover != nil && m.Previous == m.Takeover.Kept && m.Previous != manifest.Digest{}
}

// beginChain ends all that the guardian has ordered of any key before the takeover that the state has just followed.
// The dropped entries may have withdrawn an open move, carried it out, or barred its members. And the hot key could
// append any beginning of the dropped mandates, without the later ones that overrule it.
func (s *State) beginChain() {
	s.LastMandate = s.Entry
	s.chains = append(slices.Clip(s.chains), s.Entry)
	for validatorID, old := range s.Validators {
		if old.Open == nil {
			continue
		}
		s.closeMoves(old, func(*OpenMove) bool { return true })
		if old.Stopping() {
			// The stop's sharing may be among the dropped entries, and comes back only by a mandate with this proof.
			s.Validators[validatorID].spent = old.spent[:len(old.spent)-1]
		}
	}
}

// ChainStart returns where the present chain of mandates has begun: the pool's id, or the digest of a takeover.
func (s *State) ChainStart() manifest.Digest { return s.chains[len(s.chains)-1] }
