package proposal

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/heads"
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
// One that lacks only the envelope blames the author while its node has the block without the payload.

// badBlockSlots is how long a bad block is held against its leader: 18 days on Ethereum, since proposals are rare.
const badBlockSlots = 1 << 17

// History is what an operator has learnt from earlier proposals.
type History struct {
	heads     *heads.Log
	lastBlock *signedBlock

	badBlockIn map[cluster.OperatorID]duty.Slot // when each peer last proposed a Gloas block that no honest one would
	refusedIn  map[cluster.OperatorID]duty.Slot // when our node last refused a peer's block, once it was signed
	boastedIn  map[cluster.OperatorID]duty.Slot // when each last reported a lone bid, and did not show it

	poorBlocks int
	reviewedIn duty.Slot // the last proposal that counts in poorBlocks
}

// NewHistory returns an empty history, which goes by our node's log.
func NewHistory(log *heads.Log) *History {
	type slots = map[cluster.OperatorID]duty.Slot
	return &History{heads: log, badBlockIn: slots{}, refusedIn: slots{}, boastedIn: slots{}}
}

// PoorBlocks counts the last proposals in a row at which another member had a builder's bid, and our node nothing like it.
func (h *History) PoorBlocks() int { return h.poorBlocks }

// distrusts reports whether a member has lately lied in any duty, or proposed a bad block.
func (m *Machine) distrusts(member cluster.OperatorID) bool {
	return m.HasLied(member) || m.stillHolds(max(m.history.badBlockIn[member], m.history.refusedIn[member]))
}

// stillHolds reports whether the proposal of a slot is still held against a member. No block is proposed in slot 0.
func (m *Machine) stillHolds(s duty.Slot) bool { return s > 0 && m.ID.Slot < s+badBlockSlots }

// signedBlock is the last block that one of our committees has decided.
type signedBlock struct {
	slot   duty.Slot
	root   duty.Root
	author cluster.OperatorID // the leader that first proposed it

	earlierBlame duty.Slot // of the author's last refused block before this one, or 0

	refused, envelopeRefused bool
	imported                 bool
	withheld                 bool // we lack its block body
	lacksEnvelope            bool // its envelope has trailed, and neither we nor our node have got it
	unseen                   bool // we have not even had its author's proposal
	slotFilled               bool // our node has had a head of its slot
}

// noteAuthor keeps a task's decided block, if we know that another member proposed it first.
func (m *Machine) noteAuthor(decided duty.Value) {
	h := m.history
	if h.lastBlock == nil || h.lastBlock.slot != m.ID.Slot {
		place, known := m.Consensus.Author()
		if !known || m.Committee.Members[place] == m.Self {
			return
		}
		author := m.Committee.Members[place]
		h.lastBlock = &signedBlock{slot: m.ID.Slot, root: m.Message.Root(), author: author, earlierBlame: h.refusedIn[author]}
	}
	h.lastBlock.withheld = m.Whole(decided) == nil
	if outline, outlined := decided.(duty.Outline); outlined && m.body.Trails(outline) {
		h.lastBlock.lacksEnvelope = m.body.Whole(outline.Bytes()) == nil || m.checkBody(outline) != nil
	}
	h.lastBlock.unseen = m.Consensus.DecidedSecondHand()
	h.JudgeLastBlock()
}

// HearRefusal takes a block or an envelope that we submitted, and that our node has not imported.
func (h *History) HearRefusal(d duty.Duty) {
	if b := h.lastBlock; b != nil && b.slot == d.Slot {
		b.refused = b.refused || d.Kind == duty.KindProposal
		b.envelopeRefused = b.envelopeRefused || d.Kind == duty.KindEnvelope
		h.JudgeLastBlock()
	}
}

// JudgeLastBlock blames or forgives the last block's author, by all that our node has said so far.
func (h *History) JudgeLastBlock() {
	b := h.lastBlock
	if b == nil {
		return
	}
	b.imported = b.imported || h.heads.HasHad(b.root) || h.heads.Latest() == heads.Head{Slot: b.slot} // a node may name no root
	present, _ := h.heads.PayloadOf(b.root)
	b.envelopeRefused, b.lacksEnvelope = b.envelopeRefused && !present, b.lacksEnvelope && !present
	b.slotFilled = b.slotFilled || b.imported || h.heads.Latest().Slot == b.slot && !b.unseen
	if b.refused && !b.imported || b.envelopeRefused || b.lacksEnvelope && b.imported || b.withheld && !b.slotFilled {
		h.refusedIn[b.author] = b.slot
	} else if b.earlierBlame != 0 {
		h.refusedIn[b.author] = b.earlierBlame
	} else {
		delete(h.refusedIn, b.author)
	}
}
