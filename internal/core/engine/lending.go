package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/lending"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file joins package lending to the slot's work.

// loans is what outlasts a slot, on either side of lending.
type loans struct {
	guarantor   *lending.Guarantor
	hearsay     lending.Hearsay
	listsAskAt  duty.Slot                        // from this slot on, we may ask for the peers' proposals again
	listsSentIn map[cluster.OperatorID]duty.Slot // when each peer last got ours
}

func newLoans(step *instance.Stepper) loans {
	return loans{guarantor: lending.NewGuarantor(step), listsSentIn: map[cluster.OperatorID]duty.Slot{}}
}

// noteFellows keeps the members with which we share a duty that takes a lent share.
func (s *slot) noteFellows(d duty.Duty) {
	if !lending.Serves(d.Kind) {
		return
	}
	for _, id := range s.roster.validatorOf(d).Operators {
		if id != s.cfg.Self && !slices.Contains(s.fellows, id) {
			s.fellows = append(s.fellows, id)
		}
	}
}

// borrowWords turns to the other members, if our nodes have said nothing in this slot.
func (s *slot) borrowWords() {
	if !s.gate.nodesAreSilent() {
		return
	}
	expected, may := s.recovery.Unanswered(s.number)
	if !may || len(s.fellows) == 0 && !s.wantsLists() {
		return
	}
	if again := s.lender.Ask(s.fellows, expected, s.cfg.Knows); !again.IsZero() {
		s.gate.retryBy(again)
	} else if s.wantsLists() {
		s.loans.listsAskAt = s.number + duty.Slot(max(1, s.cfg.Chain.SlotsPerEpoch/4))
		s.loans.hearsay.Forget()
		for _, p := range s.peers.all {
			if s.cfg.Knows(p.id, wire.TagProposalsRequest) {
				s.step.Send(p.id, &wire.ProposalsRequest{})
			}
		}
	}
}

// wantsLists reports whether it is time to ask for proposals that our node should have listed.
func (s *slot) wantsLists() bool {
	first := s.cfg.Chain.FirstSlot
	epoch := s.cfg.Chain.EpochOf(s.number)
	return s.number >= s.loans.listsAskAt && (!s.roster.listsProposals(first(epoch)) || !s.roster.listsProposals(first(epoch+1)))
}

func (r *roster) listsProposals(s duty.Slot) bool {
	return r.listed[dutyList{duty.KindProposal, r.cfg.Chain.EpochOf(s)}]
}

// lends reports whether the other members' word stands in for our nodes' in this task.
func (t *task) lends() bool {
	s := t.slot
	if !s.lender.IsBorneOut(t.Committee) || !lending.Serves(t.ID.Kind) || s.gate.unmet(toBeginUnanswered, s.number) == 0 {
		return false
	}
	_, may := s.recovery.Unanswered(s.number)
	return may
}

func (s *slot) onLendingFrame(from cluster.OperatorID, frame wire.LendingFrame) {
	switch frame := frame.(type) {
	case *wire.SlotQuestion:
		mayAsk := frame.Slot != s.number || slices.Contains(s.fellows, from) // no other peer costs our nodes a request
		if mayAsk && s.loans.guarantor.Hear(from, frame, s.number) {
			s.step.Do(ReadClocks{})
		}
	case *wire.SlotAnswer:
		if s.lender.Hear(from, frame) {
			s.advanceAll()
		}
	case *wire.ProposalsRequest:
		s.sendProposals(from)
	case *wire.Proposals:
		s.adoptProposals(from, frame.Duties)
	}
}

// guaranteeSlot answers the questions that a reading of the nodes' clocks has settled.
func (s *slot) guaranteeSlot(answer ClocksRead) {
	if answer.InSync && s.gate.unmet(toWork|toBeginUnanswered|ownClockInSlot, s.number) == 0 {
		s.loans.guarantor.HearClocks(s.number, answer.Began, answer.Readings)
	}
}

// lookahead returns the first slot whose proposer no node knows yet.
func (s *slot) lookahead() duty.Slot { return s.cfg.Chain.FirstSlot(s.cfg.Chain.EpochOf(s.number) + 2) }

func (s *slot) sendProposals(to cluster.OperatorID) {
	if s.loans.listsSentIn[to] == s.number {
		return
	}
	s.loans.listsSentIn[to] = s.number
	var shared []duty.Duty
	for number := s.number; number < s.lookahead() && s.roster.listsProposals(number); number++ {
		for _, d := range s.roster.others[number] {
			if d.Kind == duty.KindProposal && s.roster.validatorOf(d) != nil && slices.Contains(s.roster.validatorOf(d).Operators, to) {
				shared = append(shared, d)
			}
		}
	}
	if len(shared) > 0 {
		s.step.Send(to, &wire.Proposals{Duties: shared[:min(len(shared), wire.MaxProposals)]})
	}
}

// adoptProposals takes up what f+1 members name. A list of our own node's replaces it.
func (s *slot) adoptProposals(from cluster.OperatorID, listed []duty.Duty) {
	committeeOf := func(d duty.Duty) *cluster.Committee {
		if d.Slot < s.number || d.Slot >= s.lookahead() || s.roster.listsProposals(d.Slot) || s.roster.validatorOf(d) == nil {
			return nil
		}
		return s.roster.validatorOf(d).Committee()
	}
	changed := false
	for _, d := range s.loans.hearsay.Hear(from, listed, committeeOf) {
		if known := s.roster.others[d.Slot]; !slices.Contains(known, d) {
			// One committee's word must not take another's proposal away.
			replaces := func(other duty.Duty) bool { return other.Kind == d.Kind && other.Validator == d.Validator }
			s.roster.others[d.Slot], changed = append(slices.DeleteFunc(known, replaces), d), true
		}
	}
	if changed {
		s.schedule()
	}
}
