package poolstate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// MaxReplaced is the most seats in one replacement. So many fit a record, with the accusations of the largest committees.
	MaxReplaced = 48
	// ReplacementsAtOnce is how many replacements a validator can have in a row. After those it can have one in each epoch.
	// So the hot key cannot fill the operators' disks while a member is dead.
	ReplacementsAtOnce = 3
	// AccusationEpochs is how long an accusation lasts.
	AccusationEpochs = 2
	// MaxLead is how far a clock may be ahead of another, or of a block's time.
	MaxLead = time.Minute
)

// Both are built again from a record to check it, so their versions can never rise.
var (
	accusationFormat  = codec.Define[Accusation]("lane accusation", 1) // signed by each accuser of a replaced seat
	replacementFormat = codec.Define[Replacement]("mending", 1)        // its digest stands for a mandate's in the moves that it opens
)

// RuleInForce is an auto-replace policy, with what has been done under it. Its Spares lack those that were leavers since.
type RuleInForce struct {
	mandate.AutoReplacePolicy `codec:"1,rule"` // less the spares that were leavers since

	Mandate manifest.Digest    `codec:"2,mandate_digest"` // that has signed it
	Leaver  cluster.OperatorID `codec:"3,leaver"`         // the latest, or zero
	BegunAt mandate.Moment     `codec:"4,begun_at"`       // the block time of that leaver's first replacement

	Dropped []cluster.OperatorID `codec:"100,dropped"` // the spares that were leavers. No rule of the fold reads it
	Unknown codec.Unknown
}

// ReadyFor returns the time from which the rule allows a replacement for a leaver.
func (r *RuleInForce) ReadyFor(leaver cluster.OperatorID) time.Time {
	if r.Leaver == 0 || r.Leaver == leaver {
		return time.Time{}
	}
	return r.BegunAt.Time().Add(r.Pause)
}

// PauseEnd is the rule's ReadyFor, with a further pause if the latest leaver has lost a seat after its own had ended.
// A replacement that was not dealt begins none, so a leaver whose seats cannot move holds up no other.
//
// The members accuse nobody before then. The fold goes by ReadyFor alone, since every release must judge a record alike.
func (s *State) PauseEnd(leaver cluster.OperatorID) time.Time {
	first := s.Rule.ReadyFor(leaver)
	end := first
	if first.IsZero() {
		return end
	}
	replacedAt := func(v *Validator) time.Time { return v.ReplacedTo.Time().Add(-s.EpochLength()) }
	for v := range s.Like(func(v *Validator) bool { return !replacedAt(v).Before(first) }) {
		isDealt := func(g Generation) bool { return g.Leaver == s.Rule.Leaver && g.FirstEpoch > s.epochAt(v.ReplacedTo) }
		if next := replacedAt(v).Add(s.Rule.Pause); next.After(end) && slices.ContainsFunc(v.Generations, isDealt) {
			end = next
		}
	}
	return end
}

// Replacement opens moves under the auto-replace policy. A replacement with no seats closes all moves that the rule has open.
type Replacement struct {
	Leaver cluster.OperatorID `codec:"1,leaver"` // the operator that loses its seats
	// The time of the accusations, in Unix milliseconds: from two epochs before its block to a minute after.
	At    mandate.Moment `codec:"2,at"`
	Seats []ReplacedSeat `codec:"3,seats"` // at most 48. With none, the entry closes the rule's open moves
}

// Digest stands for a mandate's in the moves that the replacement opens.
func (m *Replacement) Digest() manifest.Digest { return manifest.Hash(replacementFormat, *m) }

// ReplacedSeat is a move that gives the leaver's seat to a spare, with the present members that accuse the leaver.
type ReplacedSeat struct {
	mandate.Move `codec:"1,move"` // the next generation, with a spare in the leaver's place
	Accusers     []Accuser        `codec:"2,accusers"` // a threshold of the present members
}

// Accuser is one member's signature on an Accusation. It is in the scheme of that member's identity.
type Accuser struct {
	Member    cluster.OperatorID `codec:"1,member"`    // its id
	Signature manifest.Signature `codec:"2,signature"` // on the accusation
}

// Accusation says that the leaver has been dead, or a proved cheat, for as long as an auto-replace policy asks.
// It counts for one move, under one rule, and for AccusationEpochs.
type Accusation struct {
	Rule   manifest.Digest    `codec:"1,rule_mandate"` // the digest of the auto-replace policy's mandate
	Leaver cluster.OperatorID `codec:"2,leaver"`       // the accused
	At     mandate.Moment     `codec:"3,at"`           // as in the replacement
	Move   mandate.Move       `codec:"4,move"`         // the one move for which the accusation counts
}

// Digest is what an accuser signs.
func (a Accusation) Digest() manifest.Digest { return manifest.Hash(accusationFormat, a) }

// CheckPresent fails unless the accusation's time lies within MaxLead of an accuser's clock.
func (a Accusation) CheckPresent(now time.Time) error {
	if a.At < mandate.MomentOf(now.Add(-MaxLead)) || a.At > mandate.MomentOf(now.Add(MaxLead)) {
		return errors.New("the accusation's time is over a minute from our clock: check the clocks")
	}
	return nil
}

// IsOutage reports whether so many of some operators are down that nobody may be replaced: several, and over a fifth.
// The bound lies well under a third, because a member sees only a sample of the pool.
func IsOutage(down, operators int) bool { return down > 1 && 5*down > operators }

// RuleHasMove reports whether the auto-replace policy has a move open.
func (s *State) RuleHasMove() bool {
	for v := range s.Validators() {
		if v.Open.ByRule() {
			return true
		}
	}
	return false
}

func (s *State) setRule(rule *mandate.AutoReplacePolicy) error {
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
	s.Rule = &RuleInForce{AutoReplacePolicy: *rule, Mandate: s.LastMandate}
	return nil
}

func (s *State) endRule() {
	s.closeRulesMoves()
	s.Rule = nil
}

func (s *State) closeRulesMoves() {
	if s.Rule == nil {
		return
	}
	for v := range s.Validators() {
		if v.Open.ByRule() {
			s.closeMove(v)
		}
	}
}

// mend holds a replacement to the auto-replace policy. It leaves the chain of mandates as it is, so that the hot key cannot make
// the guardian's drafts stale.
func (s *State) mend(replacement *Replacement) error {
	now := s.Time.Time()
	switch {
	case s.Rule == nil:
		return ErrNoRule
	case len(replacement.Seats) == 0 && !s.RuleHasMove():
		return errors.New("the auto-replace policy has no move to close")
	case len(replacement.Seats) == 0:
		s.closeRulesMoves()
		return nil
	case len(replacement.Seats) > MaxReplaced:
		return fmt.Errorf("a replacement has at most %d seats", MaxReplaced)
	case replacement.At < mandate.MomentOf(now.Add(-AccusationEpochs*s.EpochLength())):
		return fmt.Errorf("%w: its accusations are over %d epochs old", ErrUntimely, AccusationEpochs)
	case replacement.At > mandate.MomentOf(now.Add(MaxLead)):
		return fmt.Errorf("%w: its accusations lie ahead, so check the clocks", ErrUntimely)
	}
	digest := replacement.Digest()
	for _, seat := range replacement.Seats {
		accusation := Accusation{Rule: s.Rule.Mandate, Leaver: replacement.Leaver, At: replacement.At, Move: seat.Move}
		if err := s.CheckAccusation(accusation, now); err != nil {
			return err
		}
		v := s.edit(s.Validator(seat.ValidatorID))
		if err := s.CheckAccusers(v.Members(), replacement.Leaver, accusation.Digest(), seat.Accusers); err != nil {
			return fmt.Errorf("validator %v: %w", v.PublicKey, err)
		}
		v.Open = &OpenMove{
			Mandate: digest, Kind: Reshare, Generation: seat.Generation, Members: seat.Members, Leaver: replacement.Leaver,
		}
		v.ReplacedTo = mandate.MomentOf(max(v.ReplacedTo, s.Time).Time().Add(s.EpochLength()))
	}
	if s.Rule.Leaver != replacement.Leaver {
		rule := *s.Rule
		rule.Leaver = replacement.Leaver
		rule.BegunAt = s.Time
		if slices.Contains(rule.Spares, replacement.Leaver) {
			rule.Dropped = append(slices.Clip(rule.Dropped), replacement.Leaver)
		}
		rule.Spares = without(rule.Spares, replacement.Leaver)
		s.Rule = &rule
	}
	return nil
}

// CheckAccusation fails unless the auto-replace policy allows an accusation's move in a block of this time, given enough accusers.
func (s *State) CheckAccusation(a Accusation, now time.Time) error {
	if s.Rule == nil || s.Rule.Mandate != a.Rule {
		return ErrNoRule
	}
	if now.Before(s.Rule.ReadyFor(a.Leaver)) {
		return fmt.Errorf("the auto-replace policy replaces one operator in %v at most", s.Rule.Pause)
	}
	v, err := s.named(a.Move.ValidatorID, a.Move.Key)
	if err != nil {
		return err
	}
	if err := v.CheckReplaceable(a.Leaver); err != nil {
		return err
	}
	if v.ReplacedTo.Time().After(now.Add((ReplacementsAtOnce - 1) * s.EpochLength())) {
		return errors.New("the auto-replace policy has just opened several moves for it, and opens the next in an epoch")
	}
	if a.Move.Generation != v.NextGeneration() {
		return errors.New("the auto-replace policy deals only a validator's next generation")
	}
	return s.CheckSpare(v.Members(), a.Move.Members, a.Leaver)
}

// CheckSpare fails unless some members differ from the present ones only in the leaver's seat, which a spare may take.
func (t *Terms) CheckSpare(present, members []cluster.OperatorID, leaver cluster.OperatorID) error {
	if _, err := t.Operators.Committee(members); err != nil {
		return err
	}
	newcomers := without(members, present...)
	leavers := without(present, members...)
	if len(newcomers) != 1 || !slices.Equal(leavers, []cluster.OperatorID{leaver}) {
		return errors.New("the auto-replace policy changes only the leaver's seat")
	}
	if !slices.Contains(t.Rule.Spares, newcomers[0]) || !t.MayGainSeat(newcomers[0]) {
		return fmt.Errorf("%s is no spare of the auto-replace policy", t.Operators[newcomers[0]].Name)
	}
	return t.checkLabelsOf(newcomers[0], members)
}

// checkLabelsOf fails if a newcomer brings a hard label onto over f members. It goes by the records in the log.
func (t *Terms) checkLabelsOf(newcomer cluster.OperatorID, members []cluster.OperatorID) error {
	labels, _ := t.Placement.Labels(t.Operators[newcomer])
	for _, key := range t.Placement.Hard() {
		sharing := 0
		for _, id := range members {
			if theirs, _ := t.Placement.Labels(t.Operators[id]); labels[key] != "" && theirs[key] == labels[key] {
				sharing++
			}
		}
		if sharing > cluster.Tolerated(len(members)) {
			return fmt.Errorf("with %s, too many members would have the label %s=%s: "+
				"if that label is out of date, correct it with `splitkey pool labels`",
				t.Operators[newcomer].Name, key, labels[key])
		}
	}
	return nil
}

// CheckAccusers asks for a threshold, as a dealing does. So the hot key alone can take no honest member's seat.
func (t *Terms) CheckAccusers(
	members []cluster.OperatorID, leaver cluster.OperatorID, digest manifest.Digest, accusers []Accuser,
) error {
	left := without(members, leaver)
	for _, accuser := range accusers {
		identity := t.Operators[accuser.Member].Identity
		if !slices.Contains(left, accuser.Member) || !identity.Signed(digest, accuser.Signature) {
			return fmt.Errorf("the accusation of operator %d is doubled, forged or no member's", accuser.Member)
		}
		left = without(left, accuser.Member)
	}
	if len(accusers) <= 2*cluster.Tolerated(len(members)) {
		return fmt.Errorf("only %d of its %d members accuse the leaver", len(accusers), len(members))
	}
	return nil
}
