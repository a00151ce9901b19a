package poollog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// An accusation is built again from its replacement to check it, so its version can never rise.
var accusationFormat = codec.Define[Accusation]("accusation", 1) // of the old log: signed by each accuser of a replaced seat

// Replacement opens moves under the auto-replace policy. A replacement with no seats closes all moves that the rule has open.
type Replacement struct {
	Leaver cluster.OperatorID `codec:"1,leaver"` // the operator that loses its seats
	At     Moment             `codec:"2,at"`     // the time of the accusations, in Unix milliseconds
	Seats  []ReplacedSeat     `codec:"3,seats"`  // at most 48. With none, the entry closes the rule's open moves
}

// ReplacedSeat is a move that gives the leaver's seat to a spare, with the present members that accuse the leaver.
type ReplacedSeat struct {
	Move     `codec:"1,move"` // the next generation, with a spare in the leaver's place
	Accusers []Accuser        `codec:"2,accusers"` // a threshold of the present members
}

// Accusation says that the leaver has been dead, or a proved cheat, for as long as an auto-replace policy asks.
// It counts for one move, under one rule, and for about a minute.
type Accusation struct {
	Rule   manifest.Digest    `codec:"1,rule_mandate"` // the digest of the auto-replace policy's mandate
	Leaver cluster.OperatorID `codec:"2,leaver"`       // the accused
	At     Moment             `codec:"3,at"`           // as in the replacement
	Move   Move               `codec:"4,move"`         // the one move for which the accusation counts
}

// Digest is what an accuser signs.
func (a Accusation) Digest() manifest.Digest { return manifest.Hash(accusationFormat, a) }

// ByRule reports whether the auto-replace policy has opened the move. The move may be nil.
func (m *OpenMove) ByRule() bool { return m != nil && m.Leaver != 0 }

// EpochLength returns that of the pool's chain, even if the definition has no genesis time.
func (s *State) EpochLength() time.Duration {
	spec := s.Definition.ChainSpec
	return time.Duration(spec.SlotMS) * time.Millisecond * time.Duration(spec.SlotsPerEpoch)
}

// RuleHasMove reports whether the auto-replace policy has a move open.
func (s *State) RuleHasMove() bool {
	for _, v := range s.Validators {
		if v.Open.ByRule() {
			return true
		}
	}
	return false
}

func (s *State) setRule(rule *AutoReplacePolicy) error {
	s.endRule()
	if len(rule.Spares) == 0 {
		return nil
	}
	for _, id := range rule.Spares {
		if !s.Admitted(id) {
			return fmt.Errorf("operator %d is not admitted, and cannot be a spare", id)
		}
	}
	if min(rule.After, rule.Pause) < s.EpochLength() {
		return fmt.Errorf("the times of an auto-replace policy must be at least one epoch, which is %v", s.EpochLength())
	}
	s.Rule = &poolstate.RuleInForce{AutoReplacePolicy: *rule, Mandate: s.LastMandate}
	return nil
}

func (s *State) endRule() {
	s.Rule = nil
	s.closeRulesMoves()
}

func (s *State) closeRulesMoves() {
	for _, v := range s.Validators {
		if v.Open.ByRule() || v.Postponed.ByRule() {
			s.closeMoves(v, (*OpenMove).ByRule)
		}
	}
}

// mend holds a replacement to the auto-replace policy. It leaves the chain of mandates as it is, so that the hot key cannot make
// the guardian's drafts stale.
func (s *State) mend(replacement *Replacement) error {
	if s.Rule == nil {
		return poolstate.ErrNoRule
	}
	if len(replacement.Seats) == 0 {
		if !s.RuleHasMove() {
			return errors.New("the auto-replace policy has no move to close")
		}
		s.closeRulesMoves()
		return nil
	}
	if len(replacement.Seats) > poolstate.MaxReplaced {
		return fmt.Errorf("a replacement has at most %d seats", poolstate.MaxReplaced)
	}
	for _, seat := range replacement.Seats {
		accusation := Accusation{Rule: s.Rule.Mandate, Leaver: replacement.Leaver, At: replacement.At, Move: seat.Move}
		if err := s.CheckAccusation(accusation); err != nil {
			return err
		}
		v, err := s.edit(seat.ValidatorID, seat.PublicKey)
		if err != nil {
			return err
		}
		if err := s.CheckAccusers(v.Newest().Members, replacement.Leaver, accusation.Digest(), seat.Accusers); err != nil {
			return fmt.Errorf("validator %v: %w", v.PublicKey, err)
		}
		v.Open = &OpenMove{
			Mandate: s.Entry, Generation: seat.Generation, Members: seat.Members, Leaver: replacement.Leaver,
		}
		v.replacedTo = mandate.MomentOf(max(v.replacedTo, replacement.At).Time().Add(s.EpochLength()))
	}
	if s.Rule.Leaver != replacement.Leaver {
		rule := *s.Rule
		rule.Leaver = replacement.Leaver
		rule.BegunAt = replacement.At
		rule.Spares = without(rule.Spares, replacement.Leaver)
		s.Rule = &rule
	}
	return nil
}

// CheckAccusation fails unless the auto-replace policy allows an accusation's move, given enough accusers.
func (s *State) CheckAccusation(a Accusation) error {
	if s.Rule == nil || s.Rule.Mandate != a.Rule {
		return poolstate.ErrNoRule
	}
	if a.At.Time().Before(s.Rule.ReadyFor(a.Leaver)) {
		return fmt.Errorf("the auto-replace policy replaces one operator in %v at most", s.Rule.Pause)
	}
	v := s.Validators[a.Move.ValidatorID]
	if v == nil || v.PublicKey != a.Move.PublicKey {
		return fmt.Errorf("%v is no validator of this pool", a.Move.PublicKey)
	}
	if err := v.CheckReplaceable(a.Leaver); err != nil {
		return err
	}
	if v.replacedTo.Time().After(a.At.Time().Add((poolstate.ReplacementsAtOnce - 1) * s.EpochLength())) {
		return errors.New("the auto-replace policy has just opened several moves for it, and opens the next in an epoch")
	}
	if uint64(a.Move.Generation) != uint64(len(v.Generations)) {
		return errors.New("the auto-replace policy deals only a validator's next generation")
	}
	return s.CheckSpare(v.Newest().Members, a.Move.Members, a.Leaver)
}

// CheckReplaceable fails unless the auto-replace policy may give a leaver's seat to a spare.
func (v *Validator) CheckReplaceable(leaver cluster.OperatorID) error {
	if v.GivenUp || v.HasLeft() || v.Newest() == nil || !slices.Contains(v.Newest().Members, leaver) {
		return errors.New("the leaver has no seat in it")
	}
	if v.Open != nil && !v.Open.ByRule() {
		return poolstate.ErrMandateOpen
	}
	// The rule fills at most f seats. So f Byzantine members and all the spares together stay under the threshold.
	staying := without(v.Newest().Members, leaver)
	filled := without(staying, v.mandatedMembers()...)
	if len(filled) >= cluster.Tolerated(len(v.Newest().Members)) {
		return poolstate.ErrReplacedOften
	}
	return nil
}

// mandatedMembers returns the members of the newest generation that a mandate has named.
func (v *Validator) mandatedMembers() []cluster.OperatorID {
	for _, generation := range slices.Backward(v.Generations) {
		if generation.Leaver == 0 {
			return generation.Members
		}
	}
	return nil
}

// without returns, in a new slice, the ids that are none of some others.
func without(ids []cluster.OperatorID, others ...cluster.OperatorID) []cluster.OperatorID {
	return slices.DeleteFunc(slices.Clone(ids), func(id cluster.OperatorID) bool { return slices.Contains(others, id) })
}
