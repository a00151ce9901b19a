package poollog

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// State is what the entries up to Height fold to. Nothing in it ever changes: each entry makes a new State.
type State struct {
	Definition *manifest.PoolDefinition
	Pool       manifest.Digest // the pool's id

	Height      uint64
	Entry       manifest.Digest // the digest of the entry at Height
	Takeover    Moment          // the number of the last takeover, or zero
	LastMandate manifest.Digest

	Guardian  manifest.Guardian
	HotKey    HotKey // as far as the entries say; Log.HotKey also knows the notices
	Witnesses manifest.Committee
	Delay     time.Duration
	Operators manifest.Roster // all that were ever admitted
	Retired   map[cluster.OperatorID]bool
	Placement Placement
	Waiting   []Waiting    // oldest first; a cancelled one stays here, since a cancellation has no entry
	Rule      *RuleInForce // nil unless a standing rule is in force

	// HasProofs says that an entry has an owner's proof. No build that is without those can read on from there.
	HasProofs   bool
	ownersProve bool // so each import that is logged from now on has one, unless it is a thief's

	Policies       []PoolPolicy                   // by epoch; the first is from epoch 0
	Vouched        duty.Epoch                     // the latest epoch that a vouch has named
	Validators     map[manifest.Digest]*Validator // by ticket
	guardianHeight uint64                         // of the entry that put the guardian in force
	deciders       manifest.Committee             // the witnesses that could vote on the last entry; none after a takeover
	takeovers      []Head                         // the head after each takeover, oldest first
	chains         []manifest.Digest              // the start of each chain of mandates, oldest first
	tickets        int                            // how many tickets the log has had
	watermarkBytes int64                          // about what the entries of later watermarks take, since HotKey was named
	latecomers     []cluster.OperatorID           // the operators beside the definition's, by their first admission
	addedAddresses []duty.Address                 // the withdrawal addresses beside the definition's
}

// Waiting is a mandate that is in the log, and holds only from its second entry.
type Waiting struct {
	Digest  manifest.Digest
	Mandate *Mandate
	Delay   time.Duration // the pool's delay at the first entry
}

// Validator is all that the log says of one ticket.
type Validator struct {
	manifest.ValidatorParameters
	Ticket      manifest.Digest
	Position    int            // orders the validators as their first mandates named them
	PublicKey   tbls.PublicKey // zero until a new key has a sharing
	Open        *OpenMove      // nil unless a mandate waits to be carried out
	Postponed   *OpenMove      // a move to the next generation, which is open again once Open has dealt lost shares
	Generations []Generation   // by number; each has its list of members for good
	GivenUp     bool
	Freed       bool // the guardian has said that the chain has paid it out

	topUps    []TopUp           // oldest first
	spent     []tbls.Proof      // the owner's proofs in the mandates to stop it
	own       []ownPolicyChange // by epoch
	lastEpoch duty.Epoch        // of the latest watermark of any resharing
	proved    *Outcome          // the first import that came with a proof
	mendedTo  Moment            // each mending moves this an epoch further: see MendingsAtOnce
}

// OpenMove is a move that has no sharing in the log yet.
type OpenMove struct {
	Mandate    manifest.Digest // or the entry of a mending
	Generation uint32
	Members    []cluster.OperatorID // none for a stop
	Leaver     cluster.OperatorID   // zero unless the standing rule has opened the move
	Takeover   Moment               // the log's last before the move was opened, or zero
	Dropped    *manifest.Digest     // nil, or the one sharing that may close it
	oldProof   bool                 // it is a stop, whose owner's proof is for an earlier chain of mandates
}

// Generation is one generation of a key. Several sharings may have been dealt to its members.
type Generation struct {
	Members  []cluster.OperatorID
	Sharings []LoggedSharing    // oldest first
	Leaver   cluster.OperatorID // zero unless the standing rule has chosen the members
	Takeover Moment             // the log's last before the generation's first sharing, or zero
	Returned bool               // a takeover had dropped that sharing
	ordered  Moment             // the log's last takeover before the generation was last ordered: see State.IsOrdered
}

// LoggedSharing is a sharing that an entry has named.
type LoggedSharing struct {
	Digest     manifest.Digest
	Entry      manifest.Digest  // the entry that named it, which a proof of a share signs
	Watermarks []duty.Watermark // oldest first
	authors    []author         // of each watermark, for an import
	takeover   Moment           // the log's last before that entry
	returned   bool             // its mandate says that a takeover had dropped it
}

type ownPolicyChange struct {
	from duty.Epoch
	own  manifest.OwnPolicy
}

// NewState returns the state after entry 0. The definition must have been verified.
func NewState(definition manifest.PoolDefinition) *State {
	id := definition.ID()
	s := &State{
		Definition:  &definition,
		Pool:        id,
		Entry:       id,
		LastMandate: id,
		Guardian:    definition.Guardian,
		HotKey:      HotKey{Key: definition.HotKey},
		Delay:       definition.Delay,
		Operators:   manifest.Roster{},
		Retired:     map[cluster.OperatorID]bool{},
		Policies:    []PoolPolicy{{Policy: definition.Policy}},
		Validators:  map[manifest.Digest]*Validator{},
		chains:      []manifest.Digest{id},
	}
	for _, record := range definition.Operators {
		s.Operators[record.ID] = record
	}
	s.Witnesses, _ = s.Operators.Committee(definition.Witnesses) // Verify has checked them
	return s
}

// clone returns a state that apply may change. The validators are shared, so apply replaces those that it changes.
func (s *State) clone() *State {
	next := *s
	next.Operators = maps.Clone(s.Operators)
	next.Retired = maps.Clone(s.Retired)
	next.Waiting = slices.Clone(s.Waiting)
	next.Policies = slices.Clone(s.Policies)
	next.Validators = maps.Clone(s.Validators)
	return &next
}

// Chain returns the pool's chain, which counts slots and epochs and has no forks. It returns nil if the definition has
// no genesis time.
func (s *State) Chain() *duty.Chain {
	if s.Definition.ChainSpec.GenesisTime == 0 {
		return nil
	}
	return duty.NewChain(s.Definition.Network, s.Definition.ChainSpec)
}

// Arrival is zero for an operator of the definition. It counts the others from 1, in the order of their admission.
func (s *State) Arrival(id cluster.OperatorID) int { return slices.Index(s.latecomers, id) + 1 }

// Admitted reports whether an operator may get new seats, or become a witness.
func (s *State) Admitted(id cluster.OperatorID) bool {
	_, known := s.Operators[id]
	return known && !s.Retired[id]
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

// FirstEpoch returns the epoch of the first watermark of a sharing's generation, before which no share of that
// generation can have signed. It returns zero where the log cannot tell: the watermarks of an import need not rise,
// and any takeover may have dropped an earlier watermark.
func (s *State) FirstEpoch(sharing *manifest.Sharing) duty.Epoch {
	generation, _, err := s.Find(sharing)
	if err != nil || sharing.Generation == 0 || s.Takeover != 0 {
		return 0
	}
	return generation.Sharings[0].Watermarks[0].Target
}

// NextEpoch is FirstEpoch for the generation after a sharing's. It is zero too if the log has no such generation.
func (s *State) NextEpoch(sharing *manifest.Sharing) duty.Epoch {
	v := s.Validators[sharing.Ticket]
	next := uint64(sharing.Generation) + 1
	if s.Takeover != 0 || v == nil || next >= uint64(len(v.Generations)) {
		return 0
	}
	return v.Generations[next].Sharings[0].Watermarks[0].Target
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

// SharingOf returns the sharing that an outcome names, or nil.
func (s *State) SharingOf(o Outcome) *LoggedSharing {
	v := s.Validators[o.Ticket]
	if v == nil || uint64(o.Generation) >= uint64(len(v.Generations)) {
		return nil
	}
	return v.Generations[o.Generation].Sharing(o.Sharing)
}

// Has reports whether the log has an outcome's sharing, with its watermark. A thief's copy does not stand for a proved one.
func (s *State) Has(o Outcome) bool {
	logged := s.SharingOf(o)
	if logged == nil {
		return false
	}
	for i, watermark := range logged.Watermarks {
		if watermark == o.Watermark && (!o.Proved() || i >= len(logged.authors) || logged.authors[i] != byThief) {
			return true
		}
	}
	return false
}

// ErrNotLogged says that the log does not have a sharing, or not with a certain watermark. The log may be behind.
var ErrNotLogged = errors.New("the pool's log does not have it")

// Find returns what the log says of a sharing. The log holds only the sharing's digest, and whoever has the hot key
// can log any digest. So Find also compares the sharing itself with what the guardian has mandated.
func (s *State) Find(sharing *manifest.Sharing) (*Generation, *LoggedSharing, error) {
	v := s.Validators[sharing.Ticket]
	if v == nil || uint64(sharing.Generation) >= uint64(len(v.Generations)) {
		return nil, nil, ErrNotLogged
	}
	generation := &v.Generations[sharing.Generation]
	logged := generation.Sharing(sharing.Digest())
	if logged == nil {
		return nil, nil, ErrNotLogged
	}
	if !s.Mandates(sharing) {
		return nil, nil, errors.New("the sharing is not what the guardian has mandated")
	}
	return generation, logged, nil
}

// Mandates reports whether a sharing has the key, the parameters, the members and the former members that the log has
// for its generation.
func (s *State) Mandates(sharing *manifest.Sharing) bool {
	v := s.Validators[sharing.Ticket]
	if v == nil || uint64(sharing.Generation) >= uint64(len(v.Generations)) {
		return false
	}
	var former []cluster.OperatorID
	if sharing.Generation > 0 {
		former = v.Generations[sharing.Generation-1].Members
	}
	members := v.Generations[sharing.Generation].Members
	sameValidator := sharing.ValidatorParameters == v.ValidatorParameters && sharing.PublicKey == v.PublicKey
	return sameValidator && s.Lists(sharing.Members, members) && s.Lists(sharing.Former, former)
}

// Lists reports whether a committee is exactly these of the pool's operators, with their identities.
func (s *State) Lists(committee manifest.Committee, ids []cluster.OperatorID) bool {
	return slices.EqualFunc(committee, ids, func(m manifest.Member, id cluster.OperatorID) bool {
		return m == s.Operators[id].Member()
	})
}

// Backs fails unless the log has a certificate's sharing with its watermark. It checks no signature.
func (s *State) Backs(certificate *manifest.Certificate) error {
	_, logged, err := s.Find(&certificate.Sharing)
	if err != nil {
		return err
	}
	if !slices.Contains(logged.Watermarks, certificate.LowWatermark) {
		return fmt.Errorf("its watermark: %w", ErrNotLogged)
	}
	return s.Validators[certificate.Ticket].CheckFirstReceipts(certificate)
}

// CheckFirstReceipts fails for a new key's certificate that lacks a receipt. Once the key is reshared a threshold will do:
// its first shares can then only deal again, and a first member may be gone. No deposit is signed by such a certificate.
func (v *Validator) CheckFirstReceipts(certificate *manifest.Certificate) error {
	if missing := certificate.MissingFirstReceipts(); missing > 0 && len(v.Generations) < 2 {
		return fmt.Errorf("%d members have not signed that they hold a share", missing)
	}
	return nil
}

// CheckExit fails unless the guardian has signed this mandate, and it orders exits.
func (s *State) CheckExit(mandate *Mandate) error {
	if len(mandate.Exit) == 0 {
		return errors.New("the mandate orders no exit")
	}
	return mandate.Verify(s.Pool, s.Guardian)
}
