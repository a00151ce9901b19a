package chain

import (
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ownBlocks holds our validators' blocks that have landed, in a scenario with own_blocks.
type ownBlocks struct {
	mu     sync.RWMutex
	landed map[duty.Slot]block
	next   chan struct{} // closed when the next block or envelope lands

	// For each self-built block under Gloas, when its envelope came. That is never until it does.
	envelopes map[duty.Slot]time.Duration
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

// envelope returns when the envelope of our block of a slot came, and whether that block is self-built.
func (o *ownBlocks) envelope(s duty.Slot) (came time.Duration, selfBuilt bool) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	came, selfBuilt = o.envelopes[s]
	return came, selfBuilt
}

// announce wakes those who wait for a landing. The caller holds the lock.
func (o *ownBlocks) announce() {
	close(o.next)
	o.next = make(chan struct{})
}

// ownProposer returns the validator whose block is the only one that a slot can have, if there is such a validator.
func (w *World) ownProposer(s duty.Slot) (duty.ValidatorIndex, bool) {
	if !w.plan.OwnBlocks || !w.owes(s) {
		return 0, false
	}
	proposal, ours := w.proposal(s, w.Start(s))
	return proposal.Validator, ours
}

// Orphans reports whether a block of ours is lost because it skips the canonical block before it.
func (w *World) Orphans(header duty.Header) bool {
	_, ours := w.ownProposer(header.Slot)
	return ours && w.plan.OrphanOldParents && header.ParentRoot != w.Head(header.Slot-1)
}

// Land takes in a whole and validly signed block. Under own_blocks, the first one that is owed and in time becomes the head.
// Land returns the block's arrival. It reads the clock under its lock, so that no View of a later moment can miss the block.
func (w *World) Land(header duty.Header, now func() time.Duration) time.Duration {
	return w.land(header, false, now)
}

// LandSelfBuilt is Land for a self-built block under Gloas. The block has no payload until Reveal is called.
func (w *World) LandSelfBuilt(header duty.Header, now func() time.Duration) time.Duration {
	return w.land(header, true, now)
}

func (w *World) land(header duty.Header, selfBuilt bool, now func() time.Duration) time.Duration {
	proposer, ours := w.ownProposer(header.Slot)
	start := w.Start(header.Slot)
	orphaned := w.Orphans(header)
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	at := now().Truncate(time.Millisecond) // the record has whole milliseconds
	_, taken := w.own.landed[header.Slot]
	if ours && proposer == header.Proposer && !taken && !orphaned && at <= w.timesOf(header.Slot).proposalDeadline {
		w.own.landed[header.Slot] = block{slot: header.Slot, root: header.Root(), came: max(at, start)}
		if selfBuilt {
			w.own.envelopes[header.Slot] = never
		}
		w.own.announce()
	}
	return at
}

// Reveal takes in the valid envelope of a self-built block. Under own_blocks, the nodes then get that block's payload.
func (w *World) Reveal(s duty.Slot, root duty.Root, now func() time.Duration) {
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	if b := w.own.landed[s]; b.root == root && w.own.envelopes[s] == never {
		w.own.envelopes[s] = max(now().Truncate(time.Millisecond), b.came)
		w.own.announce()
	}
}

// nextLanding returns a channel that is closed when the next of our blocks becomes the head, or gets its payload.
func (w *World) nextLanding() <-chan struct{} {
	w.own.mu.RLock()
	defer w.own.mu.RUnlock()
	return w.own.next
}

// landBlock verifies a block at once, and not with the rest of its slot: under own_blocks the head depends on it.
// It returns the moment at which the chain had the block.
func (s *server) landBlock(block submission) time.Duration {
	header, isBlock := block.message.(duty.Header)
	if !isBlock || block.block.Flaw != "" || !s.validlySigned(block) {
		return s.now()
	}
	land := s.world.Land
	if bid := block.block.Bid; bid != nil && bid.SelfBuilt {
		land = s.world.LandSelfBuilt
	}
	at := land(header, s.now)
	if s.world.own.get(header.Slot).root == block.block.Root {
		s.landed.noteBlock(block)
	}
	return at
}

func (s *server) validlySigned(sub submission) bool {
	root := s.network.Slashable(sub.message)
	return s.network.ClaimIn(sub.duty.Slot, s.registry.keys(sub.duty.Validator), root, sub.signature).True()
}
