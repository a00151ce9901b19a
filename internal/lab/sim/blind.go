package sim

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// A member votes blind if its node has no block of the epoch. The member cannot tell a late node from empty slots, so the
// rules on targets and on eligible duties can ask opposite things of it (docs/devnet.md). Such a failure still fails its seed.
// It has a check of its own, so that it hides no other.

// witnessVote notes an honest member's blind vote for an attestation.
func (p *process) witnessVote(vote *wire.Consensus) {
	slot := vote.Instance.Slot
	first := p.chain.FirstSlot(p.chain.EpochOf(slot))
	if vote.Type == qbft.Prepare && vote.Instance.Kind == duty.KindAttestation &&
		!slices.Contains(p.blind[slot], p.id) && p.view().Head().Slot < first {
		p.blind[slot] = append(p.blind[slot], p.id)
	}
}

// checkOfWrongTarget returns BlindVote if the members that voted blind and those with an excuse make a threshold.
func (s *simulation) checkOfWrongTarget(vote duty.Attestation, members []uint32) Check {
	clock, slots, faults := s.asRecord(s.plan.DeadlineMS)
	startMS := s.world.Start(vote.Slot).Milliseconds()
	for _, id := range s.blind[vote.Slot] {
		faults = append(slices.Clip(faults), scenario.Fault{Operator: uint32(id), Do: scenario.Fork, FromMS: startMS, ToMS: startMS + 1})
	}
	if must(audit.NewTimeline(clock, slots, faults)).WrongTarget(vote, members) {
		return WrongTarget
	}
	return BlindVote
}

// checkOfMiss returns BlindVote if a member that voted blind decided on a wrong target, which the members that know better do not sign.
func (s *simulation) checkOfMiss(d duty.Duty, members []uint32) Check {
	ours := func(id cluster.OperatorID, member uint32) bool { return uint32(id) == member }
	for _, decided := range s.decisions {
		vote, attests := decided.message.(duty.Attestation)
		if attests && d.Kind == duty.KindAttestation && vote.Slot == d.Slot && slices.EqualFunc(decided.committee.Members, members, ours) &&
			slices.Contains(s.blind[d.Slot], decided.by) && vote.Target.Root != s.world.Record(d.Slot, 0).Target {
			return BlindVote
		}
	}
	return Missed
}
