package slashing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file says which of a lane's leaves this process has. model/xmss/regain_test.go searches its rules.
//
// A process has each leaf that was born in its tenure: after its start, and while it had the seat. It regains an older
// leaf once all three other members of one generation have given their word: they have the leaf, have not used it, and
// sign nothing more that could have been signed before the tenure.
//
// A use needs two honest members. Once two have signed it, neither can regain the leaf without the other's word, and so
// neither ever signs another use. Any two honest members include one of them.

// LeafWord is a member's word that it has not used some leaves of a key, and signs at none for a slot before Slot.
type LeafWord struct {
	Slot   duty.Slot
	Unused []uint32
}

// tenureID names a leanXMSS key in one generation.
type tenureID struct {
	key        xmss.PublicKey
	generation uint32
}

// tenure is our seat in one generation.
type tenure struct {
	pool       [32]byte
	members    []cluster.OperatorID
	key        *cluster.IzarKey
	seatedFrom duty.Epoch // no other operator has had the seat since then
	inherited  bool       // from the generation before
	// noted has the leaves that we had before the start, each with the first slot that its note does not cover. It is shared as regained is.
	noted map[uint32]duty.Slot

	// A start forgets the rest.
	heard    [txmss.Members][2]duty.Slot // the slot of each seat's latest word that has counted, by leadOf
	words    map[uint32]uint8            // by leaf, a bit for each seat that has given its word
	regained map[uint32]bool             // shared with the generations before, back to seatedFrom
	reserves testimony
}

// NoteSeats has each generation take over the tenure of the one just before it, if we had a seat in that.
func (g *Guard) NoteSeats(c *cluster.Cluster) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, v := range c.Validators() {
		if v.Izar != nil {
			g.tenureOf(v)
		}
	}
}

func (g *Guard) tenureOf(v *cluster.Validator) *tenure {
	id := tenureID{v.Izar.Key, v.Generation}
	t := g.tenures[id]
	if t == nil {
		t = &tenure{words: map[uint32]uint8{}, regained: map[uint32]bool{}, noted: map[uint32]duty.Slot{}}
		if before := g.tenures[tenureID{id.key, id.generation - 1}]; before != nil {
			t.seatedFrom, t.regained, t.noted, t.inherited = before.seatedFrom, before.regained, before.noted, true
		}
		g.tenures[id] = t
	}
	if t.pool, t.members, t.key = v.Pool, v.Operators, v.Izar; !t.inherited {
		t.seatedFrom = max(t.seatedFrom, v.LowWatermark.Target)
	}
	return t
}

// forgetWords is for a start, which by itself closes every slot in which we gave a word.
func (g *Guard) forgetWords() {
	g.lanesFrom = 0
	for _, t := range g.tenures {
		clear(t.heard[:])
		clear(t.words)
		clear(t.regained)
		t.reserves = testimony{}
	}
}

// tenureBegins returns the first slot for which no other process can have signed from our seat.
func (g *Guard) tenureBegins(v *cluster.Validator) duty.Slot {
	return max(g.firstOpenFor(v.Operators), g.chain.FirstSlot(g.tenureOf(v).seatedFrom))
}

// ownLeaves returns the leaves of a lane that we have in slot s, used or not, the newest first.
func (g *Guard) ownLeaves(v *cluster.Validator, s duty.Slot, lane txmss.Lane, turn uint16) (leaves []uint32, _ error) {
	born, err := v.Izar.Layout.LaneLeaves(lane, uint64(g.chain.EpochOf(s)), turn)
	t, first := g.tenureOf(v), g.firstOpenFor(v.Operators)
	for _, leaf := range born {
		if duty.Epoch(leaf.Born) <= g.latestEpoch && g.has(t, first, leaf) {
			leaves = append(leaves, leaf.Leaf)
		}
	}
	return leaves, err
}

// leadOf is 0 for a block and an envelope, which are signed in their own slot only.
// It is 1 for what prepares for a block, which is signed again up to the block's slot.
func leadOf(kind duty.Kind) int {
	if kind == duty.KindProposal || kind == duty.KindEnvelope {
		return 0
	}
	return 1
}

// wordsCountFrom returns the first slot in which nobody signs a message that could have been signed before a tenure began.
func (g *Guard) wordsCountFrom(begins duty.Slot, kind duty.Kind) duty.Slot {
	if begins == closed || leadOf(kind) == 0 {
		return begins
	}
	return begins + slices.Max(g.chain.PreparationLeads())
}

// GiveLeafWord returns our word on a key's leaves, but for the reserves, and binds us to it. Every clock must have reached slot s.
// The word is empty unless we could sign in that slot.
func (g *Guard) GiveLeafWord(v *cluster.Validator, s duty.Slot) (word LeafWord) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.maySpeak(v, s) {
		return word
	}
	word.Slot, g.lanesFrom = s, max(g.lanesFrom, s)
	for kind := range lanes {
		word.Unused = append(word.Unused, g.unusedLeaves(v, s, kind, false)...)
	}
	slices.Sort(word.Unused)
	return word
}

// maySpeak reports whether we could sign for a generation in a slot.
func (g *Guard) maySpeak(v *cluster.Validator, s duty.Slot) bool {
	return s >= g.firstOpenFor(v.Operators) && g.cleared(v) && g.inGeneration(v, s, duty.Header{Slot: s})
}

// unusedLeaves returns the leaves of a lane that we have and have not used: the reserves, or else the others.
func (g *Guard) unusedLeaves(v *cluster.Validator, s duty.Slot, kind duty.Kind, reserves bool) []uint32 {
	leaves, _ := g.ownLeaves(v, s, lanes[kind], 0) // outside its life, a key has none
	return slices.DeleteFunc(leaves, func(leaf uint32) bool { return g.isReserve(v, s, leaf) != reserves || g.isUsed(v, leaf) })
}

func (g *Guard) isUsed(v *cluster.Validator, leaf uint32) bool {
	_, used := g.store.leaves.find(v.Izar, leaf)
	return used
}

// HearLeafWord takes the word of another member of a generation, or a part of that word. It reports whether that gave us a leaf.
func (g *Guard) HearLeafWord(v *cluster.Validator, self, from txmss.Seat, word LeafWord) (regained bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for kind := range lanes {
		if heard := &g.tenureOf(v).heard[from][leadOf(kind)]; g.wordCounts(v, word, kind) {
			*heard = max(*heard, word.Slot)
		}
	}
	return g.countWord(v, self, from, word)
}

func (g *Guard) wordCounts(v *cluster.Validator, word LeafWord, kind duty.Kind) bool {
	begins := g.tenureBegins(v)
	return begins != closed && word.Slot >= g.wordsCountFrom(begins, kind)
}

func (g *Guard) countWord(v *cluster.Validator, self, from txmss.Seat, word LeafWord) (regained bool) {
	const allSeats = 1<<txmss.Members - 1
	unused := slices.Sorted(slices.Values(word.Unused))
	t, begins := g.tenureOf(v), g.tenureBegins(v)
	for kind, lane := range lanes {
		if !g.wordCounts(v, word, kind) {
			continue
		}
		older, _ := v.Izar.Layout.LaneLeaves(lane, uint64(g.chain.EpochOf(begins)), 0)
		for _, leaf := range older {
			if _, named := slices.BinarySearch(unused, leaf.Leaf); !named || t.regained[leaf.Leaf] {
				continue
			}
			t.words[leaf.Leaf] |= 1 << from
			if t.words[leaf.Leaf]|1<<self == allSeats {
				t.regained[leaf.Leaf], regained = true, true
			}
		}
	}
	return regained
}

// WantsLeafWord reports whether a member's word of slot s could give us leaves of the present period.
func (g *Guard) WantsLeafWord(v *cluster.Validator, from txmss.Seat, s duty.Slot) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	t, begins := g.tenureOf(v), g.tenureBegins(v)
	if begins == closed { // the peers' clocks may yet come before their words
		begins = max(g.firstOpen, g.chain.FirstSlot(t.seatedFrom))
	}
	for kind, lane := range lanes {
		_, born, err := v.Izar.Layout.LaneLeaf(lane, uint64(g.chain.EpochOf(s)))
		first := g.wordsCountFrom(begins, kind)
		if err == nil && g.chain.FirstSlot(duty.Epoch(born)) < begins && t.heard[from][leadOf(kind)] < first && first <= s {
			return true
		}
	}
	return false
}

// HasEachLane reports whether we have a leaf in each of a key's lanes in slot s, used or not.
// A reserve does not count, since no member may be absent beside it.
func (g *Guard) HasEachLane(v *cluster.Validator, s duty.Slot) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, lane := range lanes {
		if leaves, err := g.ownLeaves(v, s, lane, 0); err == nil && (len(leaves) == 0 || g.isReserve(v, s, leaves[0])) {
			return false
		}
	}
	return true
}
