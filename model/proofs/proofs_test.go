// Package proofs searches each small chain, each pair of beacon nodes, and each answer of a lying execution node.
//
// The chain has a trunk, and a fork that finality leaves. Beacon nodes are honest, but may lag, follow the fork, be
// optimistic, or fail after their first answer. A reading must hold only true records as final, and all of those up to its time.
// Hashes are ideal: a block is its own name, and nobody makes up a header or a proof for a name.
package proofs

import (
	"fmt"
	"iter"
	"testing"
)

const slots = 4

// rules has one switch for each rule that a control leaves out.
type rules struct {
	noProof          bool // the execution node's lane is believed, as it is if any link from the block's name to it is unchecked
	nodesFinality    bool // its finalised block is believed
	finalBeyondHead  bool // a head that lags stands for a later final time
	takesOptimistic  bool
	takesOwnBid      bool // under Gloas, a bid's own hash counts as a payload of the chain
	anyImported      bool // under Gloas, any block's own payload counts once it is validated, and not only the head's
	ownPayloadFinal  bool // under Gloas, the finalised block's payload counts as final
	envelopeBySlot   bool // under Gloas, the head's word on being optimistic stands for its payload's, as Lighthouse has it by slot
	excusedBySlot    bool // under Gloas, an optimistic head counts, since another block of its slot may be verified
	anyVerifiedChild bool // under Gloas, an optimistic head counts if its parent is verified, whichever payload it builds on
	finalityOfOthers bool // finality and head may come from two beacon nodes
}

// lane has a bit for each slot whose payload has a record. A record's time is its slot.
type lane uint8

func (l lane) through(slot int) lane { return l & (1<<(slot+1) - 1) }

// payload is an execution block. One that nobody has validated may have any state.
type payload struct {
	slot int
	lane lane
}

// block is a beacon block.
type block struct {
	slot     int
	parent   *block
	builtOn  payload
	own      payload
	unproven bool // its payload has a made-up state, which only an optimistic node has not found out, or no node has seen
	doubted  bool // under Gloas, it builds on such a payload, so that no node ever announces it as verified
}

// isExcused reports whether a block counts under Gloas, though the node calls it optimistic. Grandine says that of any head
// while it executes the payload. The node has announced the parent, and then its payload, as far as those are valid.
func (r rules) isExcused(b *block) bool {
	if b.parent == nil || r.excusedBySlot {
		return true
	}
	isExecuted := !b.parent.doubted && !b.parent.unproven
	return isExecuted || !b.parent.doubted && (b.builtOn == b.parent.builtOn || r.anyVerifiedChild)
}

func (b *block) at(slot int) *block {
	for b.slot > slot {
		b = b.parent
	}
	return b
}

// children yields each block of the next slot: on either payload, with or without a record, and with each false state.
func (b *block) children(gloas bool) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		var bases []payload
		if gloas || !b.unproven {
			bases = append(bases, b.own)
		}
		if gloas {
			bases = append(bases, b.builtOn)
		}
		slot := b.slot + 1
		for i, base := range bases {
			doubted := b.doubted || b.unproven && i == 0
			for state := range lane(1 << slot) {
				own := payload{slot, state << 1}
				if !yield(&block{slot, b, base, own, doubted || own.lane.through(slot-1) != base.lane, doubted}) {
					return
				}
			}
		}
	}
}

// descendants yields a block, and each that can follow it.
func (b *block) descendants(gloas bool, visit func(*block)) {
	if visit(b); b.slot < slots {
		for child := range b.children(gloas) {
			child.descendants(gloas, visit)
		}
	}
}

// read returns each final reading that a liar can bring about, given a beacon node's head and a finalised slot.
func (r rules) read(gloas bool, head *block, finalSlot int, take func(payload)) {
	if !gloas && head.unproven && !r.takesOptimistic || gloas && !r.isExcused(head) {
		return
	}
	if gloas && finalSlot > 0 && !r.ownPayloadFinal {
		finalSlot--
	}
	var candidates []payload
	for claimed := range slots + 1 { // the slot of the liar's head
		b := head.at(claimed)
		if gloas {
			candidates = append(candidates, b.builtOn)
		}
		if !gloas || r.takesOwnBid || r.envelopeBySlot && b == head || !b.unproven && (b == head || r.anyImported) {
			candidates = append(candidates, b.own)
		}
	}
	for _, vouched := range candidates {
		states := []lane{vouched.lane}
		if r.noProof {
			states = append(states, 0) // of all that it can make up, one will do
		}
		for final := range slots + 1 { // that of its finalised block
			if !r.nodesFinality {
				final = min(final, finalSlot)
			}
			if !r.finalBeyondHead {
				final = min(final, vouched.slot)
			}
			for _, state := range states {
				take(payload{final, state.through(final)})
			}
		}
	}
}

// search returns a wrong reading, if there is one, and how many readings have records.
func (r rules) search(gloas bool) (wrong string, useful int) {
	genesis := &block{}
	genesis.descendants(gloas, func(finalised *block) {
		if !gloas && finalised.unproven || finalised.doubted {
			return
		}
		// Whatever follows the finalised block may become the chain. The readings must be true of each such future.
		var futures []lane
		for child := range finalised.children(gloas) {
			if !child.doubted {
				futures = append(futures, child.builtOn.lane)
			}
		}
		check := func(got payload) {
			useful += int(min(got.lane, 1))
			for _, future := range futures {
				if got.slot > finalised.slot || future.through(got.slot) != got.lane {
					wrong = fmt.Sprintf("it holds %05b as final up to slot %d, and the chain can have %05b, final up to slot %d",
						got.lane, got.slot, future, finalised.slot)
				}
			}
		}
		finalised.descendants(gloas, func(head *block) { r.read(gloas, head, finalised.slot, check) })
		if r.finalityOfOthers && finalised.slot == 1 {
			genesis.descendants(gloas, func(head *block) { r.read(gloas, head, finalised.slot, check) })
		}
		// A node that lags, or follows a fork, has finalised only an ancestor. That is the search for that ancestor.
	})
	return wrong, useful
}

func TestAFinalReadingIsTrueWhateverTheExecutionNodeSays(t *testing.T) {
	for _, gloas := range []bool{false, true} {
		wrong, useful := rules{}.search(gloas)
		t.Logf("Gloas %v: %d readings have records", gloas, useful)
		if wrong != "" || useful == 0 {
			t.Errorf("Gloas %v: %s", gloas, wrong)
		}
	}
}

func TestEachControlFails(t *testing.T) {
	for name, control := range map[string]struct {
		rules
		gloas bool
	}{
		"noProof":          {rules: rules{noProof: true}},
		"nodesFinality":    {rules: rules{nodesFinality: true}},
		"finalBeyondHead":  {rules: rules{finalBeyondHead: true}},
		"takesOptimistic":  {rules: rules{takesOptimistic: true}},
		"finalityOfOthers": {rules: rules{finalityOfOthers: true}},
		"takesOwnBid":      {rules{takesOwnBid: true}, true},
		"anyImported":      {rules{anyImported: true}, true},
		"envelopeBySlot":   {rules{envelopeBySlot: true}, true},
		"excusedBySlot":    {rules{excusedBySlot: true}, true},
		"anyVerifiedChild": {rules{anyVerifiedChild: true}, true},
		"ownPayloadFinal":  {rules{ownPayloadFinal: true}, true},
	} {
		wrong, _ := control.search(control.gloas)
		if t.Logf("%s: %s", name, wrong); wrong == "" {
			t.Errorf("%s finds nothing", name)
		}
	}
}
