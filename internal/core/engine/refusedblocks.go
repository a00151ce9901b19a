package engine

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file remembers a leader whose block fails in execution, which a node can tell only once the block is signed.
//
// A node's answer alone does not show that. Every member submits the same block, and a node may answer a block that it
// has already as it answers an invalid one. So a refusal counts only while the node does not name the block as its head,
// or the payload as present. It is no proof of a lie, and a mistake costs only a round change.

// Refused says that our node has not imported a block or an envelope that we submitted.
type Refused struct{ Duty duty.Duty }

func (Refused) isEvent() {}

// signedBlock is the last block that one of our committees has decided.
type signedBlock struct {
	slot   duty.Slot
	root   duty.Root
	author cluster.OperatorID // the leader that first proposed it

	refused, envelopeRefused bool
	imported                 bool
}

// noteAuthor keeps a task's decided block, if we have seen another member propose it first.
func (e *Engine) noteAuthor(t *task) {
	if e.lastBlock != nil && e.lastBlock.slot == t.id.Slot {
		return
	}
	if place, seen := t.agreement.consensus.Author(); seen && t.committee.Members[place] != e.Self {
		e.lastBlock = &signedBlock{slot: t.id.Slot, root: t.message.Root(), author: t.committee.Members[place]}
		e.judgeLastBlock()
	}
}

func (e *Engine) onRefused(d duty.Duty) {
	if b := e.lastBlock; b != nil && b.slot == d.Slot {
		b.refused = b.refused || d.Kind == duty.KindProposal
		b.envelopeRefused = b.envelopeRefused || d.Kind == duty.KindEnvelope
		e.judgeLastBlock()
	}
}

// judgeLastBlock blames or forgives the last block's author, by all that our node has said so far.
func (e *Engine) judgeLastBlock() {
	b := e.lastBlock
	if b == nil {
		return
	}
	b.imported = b.imported || e.heads.index(b.root) >= 0 || e.head == Head{Slot: b.slot} // a node may name no root
	present, _ := e.payloadOf(b.root)
	b.envelopeRefused = b.envelopeRefused && !present
	if b.refused && !b.imported || b.envelopeRefused {
		e.refusedIn[b.author] = b.slot
	} else if e.refusedIn[b.author] == b.slot {
		delete(e.refusedIn, b.author)
	}
}
