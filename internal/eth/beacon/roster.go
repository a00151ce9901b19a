package beacon

import (
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// roster is what the lists of duties show about whose fee recipient a node should hear, and when.
type roster struct {
	mu          sync.Mutex
	listedBelow duty.ValidatorIndex // one more than our highest index that has had a duty
	closings    [2]closing          // of this epoch and the next, by parity
}

// closing says who proposes in an epoch's last slot.
type closing struct {
	slot     duty.Slot
	ours     bool
	proposer duty.ValidatorIndex
}

// hear takes a list of duties, and reports whether the nodes must hear the fee recipients again.
func (r *roster) hear(source dutySource, id listID, duties []duty.Duty) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := closing{slot: source.chain.FirstSlot(id.epoch+1) - 1}
	for _, d := range duties {
		if d.Validator >= r.listedBelow {
			r.listedBelow, changed = d.Validator+1, true
		}
		if d.Slot == last.slot {
			last.ours, last.proposer = true, d.Validator
		}
	}
	if kept := &r.closings[id.epoch%2]; id.kind == duty.KindProposal && *kept != last {
		*kept = last
		changed = changed || source.changesIn(id.epoch+1)
	}
	return changed
}

// final returns those of some ordered indices that the finalised state is known to have. Prysm looks up there each
// validator whose fee recipient it hears, and leaves all its data column subnets while one is missing.
//
// A validator gets duties only once its deposit is final, and indices are given in order.
// Its first duty is listed an epoch ahead, and none of its blocks is asked for before a list has it.
func (r *roster) final(indices []duty.ValidatorIndex) []duty.ValidatorIndex {
	r.mu.Lock()
	defer r.mu.Unlock()
	end, _ := slices.BinarySearch(indices, r.listedBelow)
	return indices[:end]
}

// recipientEpochs returns, for each validator, the epoch whose fee recipient a node should have while the block of
// slot next is awaited. A node knows only one for each validator, and Prysm orders a slot's payload as soon as it imports
// the block before. So in an epoch's last slot, only that slot's proposer keeps the old recipient.
func (r *roster) recipientEpochs(chain *duty.Chain, next duty.Slot) func(duty.ValidatorIndex) duty.Epoch {
	epoch := chain.EpochOf(next)
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.closings[epoch%2]
	return func(index duty.ValidatorIndex) duty.Epoch {
		if last.slot != next || last.ours && last.proposer == index {
			return epoch
		}
		return chain.EpochOf(next + 1)
	}
}
