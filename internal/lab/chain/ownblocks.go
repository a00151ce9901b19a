package chain

import (
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// ownBlocks holds our validators' blocks that have landed, in a scenario with own_blocks.
type ownBlocks struct {
	mu     sync.RWMutex
	landed map[duty.Slot]block
	next   chan struct{} // closed when the next block lands
}

// get returns our block of a slot. If none has landed, the block's arrival is never.
func (o *ownBlocks) get(s duty.Slot) block {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if own, landed := o.landed[s]; landed {
		return own
	}
	return block{slot: s, came: never}
}

// ownProposer returns the validator whose block is the only one that a slot can have, if there is such a validator.
func (w *World) ownProposer(s duty.Slot) (duty.ValidatorIndex, bool) {
	if !w.plan.OwnBlocks || !w.owes(s) {
		return 0, false
	}
	proposal, ours := w.proposal(s, w.Start(s))
	return proposal.Validator, ours
}

// Land takes in a whole and validly signed block. Under own_blocks, the first one that is owed and in time becomes the head.
// Land returns the block's arrival. It reads the clock under its lock, so that no View of a later moment can miss the block.
func (w *World) Land(header duty.Header, now func() time.Duration) time.Duration {
	proposer, ours := w.ownProposer(header.Slot)
	start := w.Start(header.Slot)
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	at := now().Truncate(time.Millisecond) // the record has whole milliseconds
	_, taken := w.own.landed[header.Slot]
	if ours && proposer == header.Proposer && !taken && at <= start+w.proposalDeadline {
		w.own.landed[header.Slot] = block{slot: header.Slot, root: header.Root(), came: max(at, start)}
		close(w.own.next)
		w.own.next = make(chan struct{})
	}
	return at
}

// nextLanding returns a channel that is closed when the next of our blocks becomes the head.
func (w *World) nextLanding() <-chan struct{} {
	w.own.mu.RLock()
	defer w.own.mu.RUnlock()
	return w.own.next
}

// landBlock verifies a block at once, and not with the rest of its slot: under own_blocks the head depends on it.
// It returns the moment at which the chain had the block.
func (s *server) landBlock(block submission) time.Duration {
	header, isBlock := block.message.(duty.Header)
	claim := ethspec.Claim{Key: s.registry.key(block.duty.Validator), Root: s.network.Slashable(block.message), Signature: block.signature}
	if !isBlock || block.block.Flaw != "" || !claim.True() {
		return s.now()
	}
	return s.world.Land(header, s.now)
}
