package agreement

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file keeps a member from having a false aggregate or contribution signed, which the network would drop.
//
// A member has its own node's sum at first hand, and follows f+1 first votes. So as a rule nothing is checked.
// Only if a leader proposes a sum with fewer does each member verify it, by the keys that its node names.
// A sum that the node cannot help to check in time passes: an unchecked sum is better than none.
// So a later vote shows nothing, and no member follows one. A false sum then needs f+1 honest members that cannot check.

// CheckSum asks for a leader's sum to be verified, within Limit.
type CheckSum struct {
	Sum   duty.Sum
	Limit time.Duration

	ID    wire.Instance
	value duty.Value
}

// SumChecked answers a CheckSum.
type SumChecked struct {
	CheckSum
	Err error
}

func (CheckSum) IsAction()  {}
func (SumChecked) IsEvent() {}

// sumCheck is how far the check of a sum has got.
type sumCheck uint8

const (
	sumAsked sumCheck = iota + 1
	sumTrue
	sumFalse
	sumUnchecked // our node could not help in time
)

// Sum is the consensus on an aggregate or a contribution.
type Sum struct {
	leaderless
	checks map[duty.Value]sumCheck
}

// NewSum joins that consensus.
func NewSum(terms Terms) *Sum {
	s := new(Sum)
	s.join(terms, s)
	s.nameSilent()
	return s
}

// KeepTime implements Rules.
func (s *Sum) KeepTime() {
	s.checkProposedSum()
	s.leaderless.KeepTime()
}

// Verdict implements qbft.Judge.
func (s *Sum) Verdict(encoded []byte) qbft.Verdict {
	value, err := s.Check(encoded)
	if err != nil {
		return s.Withhold(qbft.Invalid, err)
	}
	if value == s.View.Own {
		return qbft.FirstHand
	}
	switch s.checks[value] {
	case sumTrue, sumUnchecked:
		return qbft.FirstHand
	case sumFalse:
		return s.Withhold(qbft.Invalid, duty.ErrFalseSum)
	}
	return qbft.Checking
}

// checkProposedSum has the present leader's sum verified, unless we could vote for it without that.
func (s *Sum) checkProposedSum() {
	proposal := s.Consensus.Proposal()
	if proposal == nil || s.Consensus.Phase().Proposed || s.Consensus.Progress().Hopeless {
		return
	}
	value := s.ValueOf(proposal)
	sum, parsed := duty.SumOf(value)
	if _, asked := s.checks[value]; asked || !parsed {
		return
	}
	if s.checks == nil {
		s.checks = map[duty.Value]sumCheck{}
	}
	s.checks[value] = sumAsked
	s.Do(CheckSum{Sum: sum, Limit: s.timer.budget().shortestRound() / 2, ID: s.ID, value: value})
}

// HearCheck takes the answer to a CheckSum, and reports whether we have asked for any.
func (s *Sum) HearCheck(answer SumChecked) (asked bool) {
	switch {
	case s.checks == nil:
		return false
	case answer.Err == nil:
		s.checks[answer.value] = sumTrue
	case errors.Is(answer.Err, duty.ErrFalseSum):
		s.checks[answer.value] = sumFalse
	default:
		s.checks[answer.value] = sumUnchecked
		s.Counters.BeaconErrors++
	}
	s.Relay(s.Consensus.Rejudge())
	return true
}

// Choose implements qbft.Judge. A sum that f+1 members have needs no check.
// But if we have passed a sum unchecked, the votes that prove it may be only ours and the liars'.
func (s *Sum) Choose(own []byte, candidates []qbft.Candidate) []byte {
	for _, c := range candidates {
		value := s.ValueOf(c.Value)
		if c.Proven && (own == nil || s.checks[value] != sumUnchecked) {
			return c.Value
		}
	}
	return own
}

// nameSilent tells consensus of the members that have sent nothing in this slot, not even for the vote that a sum is of.
// A sum has only the slot's end, and clocks that differ shorten that. It may have no time for a dead leader's round.
func (s *Sum) nameSilent() {
	var silent []qbft.Member
	for place, meter := range s.Meters {
		if meter != nil && meter.SilentSince(s.Chain.Start(s.ID.Slot)) {
			silent = append(silent, qbft.Member(place))
		}
	}
	if len(silent) > s.Voters.F() {
		return // we were the one that was absent
	}
	for _, member := range silent {
		s.Consensus.NoteSilent(member)
	}
}
