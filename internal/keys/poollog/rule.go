package poollog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// MaxMended is the most seats in one mending. So many fit an entry, with the accusations of the largest committees.
const MaxMended = 48

// MendingsAtOnce is how many mendings a validator can have in a row. After those it can have one in each epoch.
// So the hot key cannot fill the operators' disks while a member is dead.
const MendingsAtOnce = 3

// An accusation is built again from its mending to check it, so its version can never rise.
var accusationFormat = codec.Define[Accusation]("accusation", 1)

// StandingRule lets the hot key give the seats of a dead or cheating member to spares.
// A rule with no spares withdraws the one in force.
type StandingRule struct {
	Spares []cluster.OperatorID `codec:"1,spares"`
	// After is how long each accuser must have seen the member dead, or have known it for a cheat.
	After time.Duration `codec:"2,after_ns"`
	// Pause is the least time from the first mending of one leaver to the first of another.
	Pause time.Duration `codec:"3,pause_ns"`
}

// RuleInForce is a standing rule, with what has been done under it. Its Spares lack those that were leavers since.
type RuleInForce struct {
	StandingRule
	Mandate manifest.Digest
	Leaver  cluster.OperatorID // the latest, or zero
	BegunAt Moment             // of that leaver's first mending
}

// ReadyFor returns the time from which the rule allows a mending for a leaver.
func (r *RuleInForce) ReadyFor(leaver cluster.OperatorID) time.Time {
	if r.Leaver == 0 || r.Leaver == leaver {
		return time.Time{}
	}
	return r.BegunAt.Time().Add(r.Pause)
}

// Mending opens moves under the standing rule. A mending with no seats closes all moves that the rule has open.
type Mending struct {
	Leaver cluster.OperatorID `codec:"1,leaver"`
	At     Moment             `codec:"2,at"`
	Seats  []MendedSeat       `codec:"3,seats"`
}

// MendedSeat is a move that gives the leaver's seat to a spare, with the present members that accuse the leaver.
type MendedSeat struct {
	Move     `codec:"1,move"`
	Accusers []Accuser `codec:"2,accusers"`
}

// Accuser is one member's signature on an Accusation.
type Accuser struct {
	Member    cluster.OperatorID `codec:"1,member"`
	Signature manifest.Signature `codec:"2,signature"`
}

// Accusation says that the leaver has been dead, or a proved cheat, for as long as a standing rule asks.
// It counts for one move, under one rule, and for about a minute.
type Accusation struct {
	Rule   manifest.Digest    `codec:"1,rule_mandate"`
	Leaver cluster.OperatorID `codec:"2,leaver"`
	At     Moment             `codec:"3,at"`
	Move   Move               `codec:"4,move"`
}

// Digest is what an accuser signs.
func (a Accusation) Digest() manifest.Digest { return manifest.Hash(accusationFormat, a) }

// CheckPresent fails unless the moment lies within MaxLead of a clock.
func (m Moment) CheckPresent(now time.Time) error {
	if m < MomentOf(now.Add(-MaxLead)) || m > MomentOf(now.Add(MaxLead)) {
		return errors.New("the accusation's time is over a minute from our clock: check the clocks")
	}
	return nil
}

// ByRule reports whether the standing rule has opened the move. The move may be nil.
func (m *OpenMove) ByRule() bool { return m != nil && m.Leaver != 0 }

// IsOutage reports whether so many of some operators are down that nobody may be replaced: several, and over a fifth.
// The bound lies well under a third, because a member sees only a sample of the pool.
func IsOutage(down, operators int) bool { return down > 1 && 5*down > operators }

// ErrNoRule says that the pool has no standing rule.
var ErrNoRule = errors.New("the guardian has signed no standing rule, or the rule has ended")

// EpochLength returns that of the pool's chain, even if the definition has no genesis time.
func (s *State) EpochLength() time.Duration {
	spec := s.Definition.ChainSpec
	return time.Duration(spec.SlotMS) * time.Millisecond * time.Duration(spec.SlotsPerEpoch)
}

// RuleHasMove reports whether the standing rule has a move open.
func (s *State) RuleHasMove() bool {
	for _, v := range s.Validators {
		if v.Open.ByRule() {
			return true
		}
	}
	return false
}

func (s *State) setRule(rule *StandingRule) error {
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
		return fmt.Errorf("the times of a standing rule must be at least one epoch, which is %v", s.EpochLength())
	}
	s.Rule = &RuleInForce{StandingRule: *rule, Mandate: s.LastMandate}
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

// mend holds a mending to the standing rule. It leaves the chain of mandates as it is, so that the hot key cannot make
// the guardian's drafts stale.
func (s *State) mend(mending *Mending) error {
	if s.Rule == nil {
		return ErrNoRule
	}
	if len(mending.Seats) == 0 {
		if !s.RuleHasMove() {
			return errors.New("the standing rule has no move to close")
		}
		s.closeRulesMoves()
		return nil
	}
	if len(mending.Seats) > MaxMended {
		return fmt.Errorf("a mending has at most %d seats", MaxMended)
	}
	for _, seat := range mending.Seats {
		accusation := Accusation{Rule: s.Rule.Mandate, Leaver: mending.Leaver, At: mending.At, Move: seat.Move}
		if err := s.CheckAccusation(accusation); err != nil {
			return err
		}
		v, err := s.edit(seat.Ticket, seat.PublicKey)
		if err != nil {
			return err
		}
		if err := s.checkAccusers(v.Newest().Members, accusation, seat.Accusers); err != nil {
			return fmt.Errorf("validator %v: %w", v.PublicKey, err)
		}
		v.Open = &OpenMove{
			Mandate: s.Entry, Generation: seat.Generation, Members: seat.Members, Leaver: mending.Leaver, Takeover: s.Takeover,
		}
		v.mendedTo = MomentOf(max(v.mendedTo, mending.At).Time().Add(s.EpochLength()))
	}
	if s.Rule.Leaver != mending.Leaver {
		rule := *s.Rule
		rule.Leaver = mending.Leaver
		rule.BegunAt = mending.At
		rule.Spares = without(rule.Spares, mending.Leaver)
		s.Rule = &rule
	}
	return nil
}

// CheckAccusation fails unless the standing rule allows an accusation's move, given enough accusers.
func (s *State) CheckAccusation(a Accusation) error {
	if s.Rule == nil || s.Rule.Mandate != a.Rule {
		return ErrNoRule
	}
	if a.At.Time().Before(s.Rule.ReadyFor(a.Leaver)) {
		return fmt.Errorf("the standing rule replaces one operator in %v at most", s.Rule.Pause)
	}
	v := s.Validators[a.Move.Ticket]
	if v == nil || v.PublicKey != a.Move.PublicKey {
		return fmt.Errorf("%v is no validator of this pool", a.Move.PublicKey)
	}
	if err := v.CheckMendable(a.Leaver); err != nil {
		return err
	}
	if v.mendedTo.Time().After(a.At.Time().Add((MendingsAtOnce - 1) * s.EpochLength())) {
		return errors.New("the standing rule has just opened several moves for it, and opens the next in an epoch")
	}
	if uint64(a.Move.Generation) != uint64(len(v.Generations)) {
		return errors.New("the standing rule deals only a validator's next generation")
	}
	if _, err := s.Operators.Committee(a.Move.Members); err != nil {
		return err
	}
	present := v.Newest().Members
	newcomers := without(a.Move.Members, present...)
	leavers := without(present, a.Move.Members...)
	if len(newcomers) != 1 || !slices.Equal(leavers, []cluster.OperatorID{a.Leaver}) {
		return errors.New("the standing rule changes only the leaver's seat")
	}
	if !slices.Contains(s.Rule.Spares, newcomers[0]) || !s.MayGainSeat(newcomers[0]) {
		return fmt.Errorf("%s is no spare of the standing rule", s.Operators[newcomers[0]].Name)
	}
	return s.checkSparesLabels(newcomers[0], a.Move.Members)
}

// checkSparesLabels fails if a spare brings a hard label onto over f members. It goes by the records in the log.
func (s *State) checkSparesLabels(spare cluster.OperatorID, members []cluster.OperatorID) error {
	labels, _ := s.Placement.Labels(s.Operators[spare])
	for key, value := range labels {
		sharing := 0
		for _, id := range members {
			if theirs, _ := s.Placement.Labels(s.Operators[id]); theirs[key] == value {
				sharing++
			}
		}
		if sharing > cluster.Tolerated(len(members)) {
			return fmt.Errorf("with %s, too many members would have the label %s=%s: "+
				"if that label is out of date, correct it with `splitkey pool labels`",
				s.Operators[spare].Name, key, value)
		}
	}
	return nil
}

// Why the standing rule leaves a validator alone.
var (
	ErrMandateOpen = errors.New("a mandate of the guardian is open for it")
	ErrMendedOften = errors.New("the standing rule has filled as many of its seats as it may, until a mandate " +
		"names its members again")
)

// CheckMendable fails unless the standing rule may give a leaver's seat to a spare.
func (v *Validator) CheckMendable(leaver cluster.OperatorID) error {
	if v.GivenUp || v.HasLeft() || v.Newest() == nil || !slices.Contains(v.Newest().Members, leaver) {
		return errors.New("the leaver has no seat in it")
	}
	if v.Open != nil && !v.Open.ByRule() {
		return ErrMandateOpen
	}
	// The rule fills at most f seats. So f Byzantine members and all the spares together stay under the threshold.
	staying := without(v.Newest().Members, leaver)
	filled := without(staying, v.mandatedMembers()...)
	if len(filled) >= cluster.Tolerated(len(v.Newest().Members)) {
		return ErrMendedOften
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

// checkAccusers asks for a threshold, as a dealing does. Without accusers, the hot key could log a sharing that nobody
// holds, and so fix a list of members that lacks an honest one.
func (s *State) checkAccusers(members []cluster.OperatorID, accusation Accusation, accusers []Accuser) error {
	digest := accusation.Digest()
	left := without(members, accusation.Leaver)
	for _, accuser := range accusers {
		identity := s.Operators[accuser.Member].Identity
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

// without returns, in a new slice, the ids that are none of some others.
func without(ids []cluster.OperatorID, others ...cluster.OperatorID) []cluster.OperatorID {
	return slices.DeleteFunc(slices.Clone(ids), func(id cluster.OperatorID) bool { return slices.Contains(others, id) })
}
