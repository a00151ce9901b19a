package tracker

import (
	"maps"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The engine reports only the duties that it has heard of in time. This file accounts for the proposals whose list came
// late or never, as when our beacon node hung. Without that, their missed blocks would count as none.

type proposerLists struct {
	from  duty.Slot // the slots before it are accounted for, or from before the start
	named map[duty.Epoch]bool
}

// Begin says in which slot the operator has started.
func (t *Tracker) Begin(now duty.Slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lists = proposerLists{from: now + 1, named: map[duty.Epoch]bool{}}
}

// ProposersNamed takes our validators' proposals of an epoch, as a beacon node has named them in the slot now.
func (t *Tracker) ProposersNamed(epoch duty.Epoch, owed []duty.Duty, now duty.Slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lists.named[epoch] {
		return
	}
	t.lists.named[epoch] = true
	for _, d := range owed {
		if t.lists.from <= d.Slot && d.Slot <= now {
			t.noteProposal(d, duty.Earnings{})
		}
	}
}

// CloseEpochs ends the wait for the proposers of the epochs before the slot now.
// If they were due, the slots of those that were never named count as unseen.
func (t *Tracker) CloseEpochs(now duty.Slot, due bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	present := t.chain.EpochOf(now)
	end := t.chain.FirstSlot(present)
	if from := t.lists.from; due && from < end {
		unseen := end - from
		for epoch := range t.lists.named {
			if epoch < present && epoch >= t.chain.EpochOf(from) {
				unseen -= t.chain.FirstSlot(epoch+1) - max(from, t.chain.FirstSlot(epoch))
			}
		}
		t.totals.OnChain.Proposals.UnseenSlots += int(unseen)
	}
	t.lists.from = min(max(t.lists.from, end), now+1) // the clock may have gone back
	maps.DeleteFunc(t.lists.named, func(epoch duty.Epoch, _ bool) bool { return epoch < present })
}
