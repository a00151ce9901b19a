package engine

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Sighted says that a fellow claims to have seen the present slot's block, which our node lacks. It needs no answer.
type Sighted struct {
	By   cluster.OperatorID
	Slot duty.Slot
}

// IsAction implements Action.
func (Sighted) IsAction() {}

func (s *slot) passOnSighting(f taskFrame) {
	if s.heads.Latest().Slot >= s.number || f.from.sighted == s.number {
		return
	}
	if vote, isVote := f.frame.(*wire.Consensus); isVote && len(vote.Sightings) > 0 && vote.Instance.Slot == s.number {
		f.from.sighted = s.number
		s.step.Do(Sighted{f.from.id, s.number})
	}
}
