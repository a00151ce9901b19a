package audit

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file works out, from the record's imports, which blocks each operator's beacon node had at each moment.

// orphanMarginMS is how long before the wait's end a node must have dropped an orphan, or its member is behind.
const orphanMarginMS = 50

// nodeSlot names one slot's block at one operator's beacon node.
type nodeSlot struct {
	operator uint32
	slot     duty.Slot
}

func (t *Timeline) indexBlocks(imports []record.Import) {
	t.slotOfBlock = map[duty.Root]duty.Slot{}
	for _, s := range t.slots {
		if s.Block != nil {
			t.slotOfBlock[*s.Block] = s.Slot
		}
	}
	t.imported = make(map[nodeSlot]int64, len(imports))
	for _, i := range imports {
		t.imported[nodeSlot{i.Operator, i.Slot}] = i.AtMS
	}
	t.unhanded = &Timeline{cluster: t.cluster, slots: t.slots, slotOfBlock: t.slotOfBlock, imported: maps.Clone(t.imported)}
	for _, i := range imports {
		if i.GossipMS != 0 {
			t.unhanded.imported[nodeSlot{i.Operator, i.Slot}] = i.GossipMS
		}
	}
}

func (t *Timeline) firstOfEpoch(s duty.Slot) duty.Slot { return t.chain.FirstSlot(t.chain.EpochOf(s)) }

// isBlock reports whether a root is that of an orphan or of a block of the canonical chain.
func (t *Timeline) isBlock(root duty.Root) bool {
	_, measured := t.slotOfBlock[root]
	return measured || root == t.slots[t.cluster.FirstSlot].Parent
}

// importedAt returns the moment at which a node imported a measured slot's block, or never.
func (t *Timeline) importedAt(operator uint32, s duty.Slot) int64 {
	if ms, imported := t.imported[nodeSlot{operator, s}]; imported {
		return ms
	}
	return never
}

// hadBlock reports whether a node had imported a block by a moment. Every node has those from before the run.
func (t *Timeline) hadBlock(operator uint32, root duty.Root, ms int64) bool {
	s, measured := t.slotOfBlock[root]
	return !measured || t.importedAt(operator, s) <= ms
}

// headAt returns the latest block that a node had imported at a moment within slot s.
func (t *Timeline) headAt(operator uint32, s duty.Slot, ms int64) duty.Root {
	for end := s + 1; end > t.cluster.FirstSlot; end-- {
		if block := t.slots[end-1].Block; block != nil && t.importedAt(operator, end-1) <= ms {
			return *block
		}
	}
	return t.slots[t.cluster.FirstSlot].Parent
}

// behind reports whether a member's node may have lacked the target for a slot's attestations.
func (t *Timeline) behind(operator uint32, s duty.Slot) bool {
	start := t.cluster.StartMS(s)
	if s == t.firstOfEpoch(s) {
		return !t.hadBlock(operator, t.slots[s].Parent, start)
	}
	return !t.hadBlock(operator, t.slots[s].Target, start) || t.tookOrphanForTarget(operator, s)
}

// LackedParent reports whether over f members were faulty or recovering for a slot, or had nodes that lacked the block
// before it as it began. Their block may then have an old parent.
func (t *Timeline) LackedParent(members []uint32, s duty.Slot) bool {
	unable := 0
	for k, now := range t.conditions(members, s) {
		if now != healthy || !t.hadBlock(members[k], t.slots[s].Parent, t.cluster.StartMS(s)) {
			unable++
		}
	}
	return unable > tolerance(members)
}

// tookOrphanForTarget reports whether a node's head was its epoch's orphaned first block,
// at any moment from just before the wait's end in slot s to the deadline.
// A node whose head is an earlier orphan lacks the true target, and is behind already.
func (t *Timeline) tookOrphanForTarget(operator uint32, s duty.Slot) bool {
	first := t.slots[t.firstOfEpoch(s)]
	if !first.Orphaned() {
		return false
	}
	earliest := max(t.importedAt(operator, first.Slot), t.cluster.WaitEndMS(s)-orphanMarginMS)
	return earliest <= t.cluster.DueMS(s) && t.headAt(operator, s, earliest) == *first.Block
}

// owesRightHead reports whether the WrongHead rule counts a committee's votes for a slot's head.
func (t *Timeline) owesRightHead(members []uint32, conditions []condition, s duty.Slot) bool {
	slot := t.slots[s]
	if slot.Head == nil || slot.Orphaned() || troubled(conditions) > 0 {
		return false
	}
	return !slices.ContainsFunc(members, func(id uint32) bool {
		lagging := len(t.around(id, s).Doing(scenario.LateBlock)) > 0
		return lagging || !t.hadBlock(id, *slot.Head, t.cluster.WaitEndMS(s))
	})
}

// plainShare returns the share of the members that are not faulty on whose nodes a plain client names a slot's head.
// The slot must have a head. A plain client votes when the slot's block is in, and else when the wait ends.
// No later block can come in between, so either way it names the head that its node has when the wait ends.
func (t *Timeline) plainShare(members []uint32, conditions []condition, s duty.Slot) float64 {
	nodes, right := 0, 0
	for k, id := range members {
		if conditions[k] == faulty {
			continue
		}
		nodes++
		if t.unhanded.headAt(id, s, t.cluster.WaitEndMS(s)) == *t.slots[s].Head {
			right++
		}
	}
	return float64(right) / float64(max(nodes, 1))
}

// Heads is what the format asks of a committee's votes for the head of one slot.
type Heads struct {
	Canonical  duty.Root
	Owed       bool    // the WrongHead rule counts the votes
	PlainShare float64 // of the members that are not faulty: on whose nodes a plain client names the head
}

// Heads returns what a committee's votes in a measured slot are held against, or false if the slot has no head.
func (t *Timeline) Heads(members []uint32, s duty.Slot) (Heads, bool) {
	head := t.slots[s].Head
	if head == nil {
		return Heads{}, false
	}
	conditions := t.conditions(members, s)
	return Heads{*head, t.owesRightHead(members, conditions, s), t.plainShare(members, conditions, s)}, true
}
