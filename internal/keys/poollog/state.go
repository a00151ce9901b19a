package poollog

import (
	"iter"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// State is what the entries up to Height fold to. Nothing in it ever changes: each entry makes a new State.
type State struct {
	Definition *manifest.PoolDefinition
	Pool       manifest.Digest // the pool's id
	poolstate.Terms

	Height     uint64
	Entry      manifest.Digest // the digest of the entry at Height
	Takeover   Moment          // the number of the last takeover, or zero
	Witnesses  manifest.Committee
	Waiting    []Waiting                      // oldest first; a cancelled one stays here, since a cancellation has no entry
	Validators map[manifest.Digest]*Validator // by validator id

	ownersProve bool              // each import that is logged from now on has a proof, unless it is a thief's
	chains      []manifest.Digest // the start of each chain of mandates, oldest first
}

// NewState returns the state after entry 0. The definition must have been verified.
func NewState(definition manifest.PoolDefinition) *State {
	terms := poolstate.FirstTerms(&definition)
	id := terms.LastMandate
	s := &State{
		Definition: &definition, Pool: id, Terms: terms, Entry: id,
		Validators: map[manifest.Digest]*Validator{}, chains: []manifest.Digest{id},
	}
	s.Retired = map[cluster.OperatorID]bool{}
	s.Witnesses, _ = s.Operators.Committee(definition.Witnesses) // Verify has checked them
	return s
}

// clone returns a state that apply may change. The validators are shared, so apply replaces those that it changes.
func (s *State) clone() *State {
	next := *s
	next.Retired = maps.Clone(s.Retired)
	next.Waiting = slices.Clone(s.Waiting)
	next.Policies = slices.Clone(s.Policies)
	next.Validators = maps.Clone(s.Validators)
	return &next
}

// Waiting is a mandate that is in the log, and holds only from its second entry.
type Waiting struct {
	Digest  manifest.Digest
	Mandate *Mandate
}

// Validator is all that the log says of one validator id.
type Validator struct {
	manifest.ValidatorParameters
	ValidatorID manifest.Digest
	Position    int            // orders the validators as their first mandates named them
	PublicKey   tbls.PublicKey // zero until a new key has a sharing
	Open        *OpenMove      // nil unless a mandate waits to be carried out
	Postponed   *OpenMove      // a move to the next generation, which is open again once Open has dealt lost shares
	Generations []Generation   // by number; each has its list of members for good
	GivenUp     bool
	Freed       bool // the guardian has said that the chain has paid it out

	topUps     []mandate.TopUp             // oldest first
	spent      []tbls.Proof                // the owner's proofs in the mandates to stop it
	own        []poolstate.OwnPolicyChange // by epoch
	lastEpoch  duty.Epoch                  // of the latest watermark of any resharing
	replacedTo Moment                      // each replacement moves this an epoch further
}

// OpenMove is a move that has no sharing in the log yet.
type OpenMove struct {
	Mandate    manifest.Digest // or the entry of a replacement
	Generation uint32
	Members    []cluster.OperatorID // none for a stop
	Leaver     cluster.OperatorID   // zero unless the auto-replace policy has opened the move
	Dropped    *manifest.Digest     // nil, or the one sharing that may close it
}

// Generation is one generation of a key. Several sharings may have been dealt to its members.
type Generation struct {
	Members  []cluster.OperatorID
	Sharings []LoggedSharing    // oldest first
	Leaver   cluster.OperatorID // zero unless the auto-replace policy has chosen the members
}

// LoggedSharing is a sharing that an entry has named.
type LoggedSharing struct {
	Digest     manifest.Digest
	Entry      manifest.Digest  // the entry that named it, which a proof of a share signs
	Watermarks []duty.Watermark // oldest first
	authors    []author         // of each watermark, for an import
}

// Serving reports whether an operator is admitted, or is retired and still has a seat. A takeover may name such an
// operator. So any validator that has a threshold of its members left also has enough witnesses for its log.
func (s *State) Serving(id cluster.OperatorID) bool {
	if s.Retired[id] {
		for range s.Seats(id) {
			return true
		}
	}
	return s.Admitted(id)
}

// InOrder returns the validators in the order of their first mandates.
func (s *State) InOrder() []*Validator {
	return slices.SortedFunc(maps.Values(s.Validators), func(a, b *Validator) int { return a.Position - b.Position })
}

// Newest returns the newest generation that has a list of members, or nil.
func (v *Validator) Newest() *Generation {
	if len(v.Generations) == 0 {
		return nil
	}
	return &v.Generations[len(v.Generations)-1]
}

// NextMove returns the open or postponed move to the next generation, or nil.
func (v *Validator) NextMove() *OpenMove {
	if v.Open != nil && int(v.Open.Generation) == len(v.Generations) {
		return v.Open
	}
	return v.Postponed
}

// Seats yields the validators whose newest generation lists an operator.
func (s *State) Seats(id cluster.OperatorID) iter.Seq[*Validator] {
	return func(yield func(*Validator) bool) {
		for _, v := range s.Validators {
			seated := !v.GivenUp && !v.Freed && v.Newest() != nil && slices.Contains(v.Newest().Members, id)
			if seated && !yield(v) {
				return
			}
		}
	}
}

// Has reports whether the log has an outcome's sharing, with its watermark.
func (s *State) Has(o Outcome) bool {
	v := s.Validators[o.ValidatorID]
	if v == nil || uint64(o.Generation) >= uint64(len(v.Generations)) {
		return false
	}
	logged := v.Generations[o.Generation].Sharing(o.Sharing)
	return logged != nil && slices.Contains(logged.Watermarks, o.Watermark)
}

// Sharing returns the generation's sharing with this digest, or nil.
func (g *Generation) Sharing(digest manifest.Digest) *LoggedSharing {
	for i := range g.Sharings {
		if g.Sharings[i].Digest == digest {
			return &g.Sharings[i]
		}
	}
	return nil
}
