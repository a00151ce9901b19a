package tracker

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// blocksIn returns a chain with blocks in some slots, newest first. Validator s proposed in slot s.
func blocksIn(slots ...duty.Slot) (blocks []beacon.Header) {
	for _, s := range slots {
		blocks = append(blocks, beacon.Header{Slot: s, Root: duty.Root{byte(s)}, Proposer: duty.ValidatorIndex(s)})
	}
	return blocks
}

// voteFor is a released vote of epoch 1, for the blocks of two slots.
func voteFor(slot duty.Slot, head, target byte) slashing.SignResult {
	data := duty.Attestation{Slot: slot, Head: duty.Root{head}}
	data.Target = duty.Checkpoint{Epoch: 1, Root: duty.Root{target}}
	return slashing.SignResult{SignRequest: slashing.SignRequest{Message: data}}
}

func TestVotesAndProposalsAreJudgedOnlyOnceTheChainHasSettled(t *testing.T) {
	tracker := New(1, chain)
	refused := voteFor(33, 33, 31)
	refused.Err = slashing.ErrLate
	tracker.Released([]slashing.SignResult{
		voteFor(32, 32, 32), // that block is orphaned
		voteFor(33, 33, 31),
		voteFor(33, 33, 31),
		refused,
		voteFor(34, 33, 31), // the slot is empty
		voteFor(35, 33, 31), // its block came late
		voteFor(36, 36, 31), // one block is not enough to settle it
	})
	for slot, validator := range map[duty.Slot]duty.ValidatorIndex{32: 32, 33: 33, 35: 7, 36: 36} {
		proposal := duty.Duty{Kind: duty.KindProposal, Slot: slot, Validator: validator}
		tracker.Settle([]engine.DutyTrace{{Duty: proposal, Done: true, Trace: new(engine.TaskTrace)}})
	}
	if _, wanted := tracker.WantsChain(33); wanted {
		t.Error("the chain is wanted before anything can be judged")
	}
	if first, _ := tracker.WantsChain(37); first != 32 {
		t.Errorf("the chain is wanted from slot %d", first)
	}

	missed := tracker.JudgeByChain(blocksIn(37, 36, 35, 33, 31))
	want := OnChain{Votes{Judged: 5, RightHead: 3, RightTarget: 4}, Proposals{Included: 1, Missed: 1, Unjudged: 1}}
	if got := tracker.Totals().OnChain; got != want || len(missed) != 1 || missed[0].Slot != 32 {
		t.Errorf("got %+v, and missed %v", got, missed)
	}

	_, wanted := tracker.WantsChain(37 + keptSlots) // the node has shown nothing more
	want.Votes.Unjudged++
	want.Proposals.Unjudged++
	if got := tracker.Totals().OnChain; got != want || wanted {
		t.Errorf("got %+v, and wanted is %v", got, wanted)
	}
}
