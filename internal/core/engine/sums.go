package engine

import (
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// sumRules are those of an aggregate or a contribution.
type sumRules struct {
	agreedRules
	sum *agreement.Sum // the consensus, once we have joined
}

func (s *sumRules) settle() {
	if !s.hasQuery() && !s.prepareQuery() {
		return
	}
	// With no vote to ask about, we can still judge what the others found.
	view := s.fetch(0, s.query.About != duty.Root{}).view
	if s.consensus == nil {
		if !s.mayJoin(view, true) {
			return
		}
		s.sum = agreement.NewSum(s.join(view))
		s.consensus = s.sum
	}
	s.consensus.See(view)
	s.vote(true)
}

// prepareQuery works out what to ask the beacon node, unless the validator has yet to be selected.
func (s *sumRules) prepareQuery() (selected bool) {
	d := s.Duties[0]
	proof, selected := s.slot.needed(d)
	if !selected {
		return false
	}
	var about duty.Root
	kind, _ := d.Kind.SumsUp()
	if vote := s.slot.voted[s.slot.roster.instanceOf(d.As(kind))]; vote != nil {
		about = vote.Root()
	}
	s.setQuery(proof, about)
	s.Mark(&s.Trace.Opened)
	return true
}

func (s *sumRules) onChecked(answer agreement.SumChecked) {
	if s.sum != nil && s.sum.HearCheck(answer) {
		s.advance()
	}
}
