package beacon

import (
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Fate is what a chain shows of a block that a validator owed.
type Fate int

// The fates.
const (
	Proposed   Fate = iota
	Missed          // the chain has no block of the validator that it gave the slot to
	Reassigned      // the slot has another's block, as after a reorg
)

// FateOf judges a proposal by a chain that covers its slot, after [History.Recheck].
func FateOf(proposal duty.Duty, blocks []Header) Fate {
	switch at := inSlot(blocks, proposal.Slot); {
	case at < 0 || blocks[at].standsIn:
		return Missed
	case blocks[at].Proposer == proposal.Validator:
		return Proposed
	}
	return Reassigned
}

func inSlot(blocks []Header, slot duty.Slot) int {
	return slices.IndexFunc(blocks, func(b Header) bool { return b.Slot == slot })
}

// Recheck looks again at those blocks of the last answer that name another proposer than the one who owed their slot.
// That excuses a validator only if the chain's state has taken the slot from it. A test chain may instead fill a missed
// slot so as to go on, and says only afterwards whose block it had. So the head is left for later, as is a failure.
func (h *History) Recheck(ctx context.Context, blocks []Header, owed []duty.Duty) {
	past := Past{h.client, h.client.preferred()}
	for _, d := range owed {
		at := inSlot(blocks, d.Slot)
		if at <= 0 || blocks[at].Proposer == d.Validator || blocks[at].isRechecked {
			continue
		}
		block, err := past.node.readHeader(ctx, blocks[at].Root.String())
		if err != nil || block.Slot != d.Slot {
			return
		}
		if block.Proposer != d.Validator {
			byState, err := past.ProposersInState(ctx, past.Chain().EpochOf(d.Slot))
			if err != nil && !errors.Is(err, ErrNoHistory) {
				return
			}
			owing, isListed := byState[d.Slot]
			block.standsIn = isListed && owing == d.Validator
		}
		block.isRechecked = true
		blocks[at], h.known[block.Root] = block, block
	}
}
