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
//
// A member from which the block body was kept submits nothing, and so hears no refusal. It blames the author for as long
// as its node has no block of that slot. If the proposal was kept from it too, only that very block clears the author.

// Refused says that our node has not imported a block or an envelope that we submitted.
type Refused struct{ Duty duty.Duty }

func (Refused) isEvent() {}

// signedBlock is the last block that one of our committees has decided.
type signedBlock struct {
	slot   duty.Slot
	root   duty.Root
	author cluster.OperatorID // the leader that first proposed it

	earlierBlame duty.Slot // of the author's last refused block before this one, or 0

	refused, envelopeRefused bool
	imported                 bool
	withheld                 bool // we lack its block body
	unseen                   bool // we have not even had its author's proposal
	slotFilled               bool // our node has had a head of its slot
}

// noteAuthor keeps a task's decided block, if we know that another member proposed it first.
func (e *Engine) noteAuthor(t *task) {
	if e.lastBlock == nil || e.lastBlock.slot != t.id.Slot {
		place, known := t.agreement.consensus.Author()
		if !known || t.committee.Members[place] == e.Self {
			return
		}
		author := t.committee.Members[place]
		e.lastBlock = &signedBlock{slot: t.id.Slot, root: t.message.Root(), author: author, earlierBlame: e.refusedIn[author]}
	}
	e.lastBlock.withheld = t.whole() == nil
	e.lastBlock.unseen = t.agreement.consensus.DecidedSecondHand()
	e.judgeLastBlock()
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
	b.slotFilled = b.slotFilled || b.imported || e.head.Slot == b.slot && !b.unseen
	if b.refused && !b.imported || b.envelopeRefused || b.withheld && !b.slotFilled {
		e.refusedIn[b.author] = b.slot
	} else if b.earlierBlame != 0 {
		e.refusedIn[b.author] = b.earlierBlame
	} else {
		delete(e.refusedIn, b.author)
	}
}
