package tracker

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// settleSlots is how far the head must be past a slot before that slot is judged.
// The next block may orphan the slot's block, and the block after that decides between the two.
const settleSlots = 2

// OnChain is what the chain later showed of our votes and our validators' proposals, by our own beacon node's word.
type OnChain struct {
	Votes     Votes     `json:"votes"`
	Proposals Proposals `json:"proposals"`
}

// Votes counts the attestations for which we released a partial. It does not say whether a block included them.
type Votes struct {
	Judged      int `json:"judged"`
	RightHead   int `json:"right_head"`   // they name the chain's last block up to their slot
	RightTarget int `json:"right_target"` // they name the chain's last block up to their epoch's first slot
	Unjudged    int `json:"unjudged"`     // the node did not show their part of the chain in time
}

// Proposals counts the proposals that our validators owed, whether or not we did our part.
type Proposals struct {
	Included int `json:"included"`
	Missed   int `json:"missed"`   // the chain has no block of theirs in their slot
	Unjudged int `json:"unjudged"` // as for votes, or a reorg gave the slot to another proposer
	// UnseenSlots are those whose proposers no beacon node has named. Any of them may have been owed, and missed.
	UnseenSlots int `json:"unseen_slots"`
}

// pending is what waits for the chain's verdict.
type pending struct {
	votes     map[duty.Attestation]int // how many validators cast each vote
	proposals []*Proposal
}

// Released notes the votes among the signer's results.
func (t *Tracker) Released(results []slashing.SignResult) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range results {
		vote, attests := r.Message.(duty.Attestation)
		if attests && r.Err == nil {
			t.pending.votes[vote]++
		}
	}
}

// giveUpBefore counts what is pending from before a slot as unjudged.
func (t *Tracker) giveUpBefore(slot duty.Slot) {
	for vote, validators := range t.pending.votes {
		if vote.Slot < slot {
			t.totals.OnChain.Votes.Unjudged += validators
			delete(t.pending.votes, vote)
		}
	}
	t.pending.proposals = slices.DeleteFunc(t.pending.proposals, func(p *Proposal) bool {
		if p.Slot < slot {
			t.totals.judgeProposal(p, FateUnjudged)
		}
		return p.Fate != FatePending
	})
}

// WantsChain returns the first slot of the chain that JudgeByChain needs, if anything can be judged in the slot now.
func (t *Tracker) WantsChain(now duty.Slot) (first duty.Slot, wanted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.giveUpBefore(now - min(now, keptSlots))
	first = now
	for vote := range t.pending.votes {
		if vote.Slot+settleSlots <= now {
			first = min(first, t.chain.FirstSlot(vote.Target.Epoch))
		}
	}
	for _, d := range t.pending.proposals {
		if d.Slot+settleSlots <= now {
			first = min(first, d.Slot)
		}
	}
	return first, first < now
}

// PendingProposals returns those that wait for the chain's verdict.
func (t *Tracker) PendingProposals() (owed []duty.Duty) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.pending.proposals {
		owed = append(owed, p.duty())
	}
	return owed
}

// JudgeByChain judges what is pending and has settled, by a chain as beacon.History gives it.
// It returns the proposals that it found missed.
func (t *Tracker) JudgeByChain(blocks []beacon.Header) (missed []duty.Duty) {
	t.mu.Lock()
	defer t.mu.Unlock()
	covers := func(first, last duty.Slot) bool {
		return blocks[len(blocks)-1].Slot <= first && last+settleSlots <= blocks[0].Slot
	}
	lastUpTo := func(s duty.Slot) beacon.Header {
		return blocks[slices.IndexFunc(blocks, func(b beacon.Header) bool { return b.Slot <= s })]
	}

	votes := &t.totals.OnChain.Votes
	for vote, validators := range t.pending.votes {
		epochStart := t.chain.FirstSlot(vote.Target.Epoch)
		if !covers(epochStart, vote.Slot) {
			continue
		}
		delete(t.pending.votes, vote)
		votes.Judged += validators
		if vote.Head == lastUpTo(vote.Slot).Root {
			votes.RightHead += validators
		}
		if vote.Target.Root == lastUpTo(epochStart).Root {
			votes.RightTarget += validators
		}
	}

	var waiting []*Proposal
	for _, p := range t.pending.proposals {
		if !covers(p.Slot, p.Slot) {
			waiting = append(waiting, p)
			continue
		}
		switch beacon.FateOf(p.duty(), blocks) {
		case beacon.Missed:
			t.totals.judgeProposal(p, FateMissed)
			missed = append(missed, p.duty())
		case beacon.Proposed:
			t.totals.judgeProposal(p, FateIncluded)
		case beacon.Reassigned:
			t.totals.judgeProposal(p, FateUnjudged)
		}
	}
	t.pending.proposals = waiting
	return missed
}
