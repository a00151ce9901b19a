package slashing

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file lets two members that were down together regain some leaves, although each lacks the other's word.
// model/reserve searches its rules.
//
// Three members can use a leaf while the fourth knows nothing, so no two words can show that a leaf is unused.
// But a lane's oldest leaves are reserves (txmss.Layout.IsReserve), and one member's word is enough for those:
//
//  1. A reserve takes a new use only with the coin shares of all four members, from the duty's own slot.
//  2. A member pledges each reserve that it has and has not used, and then signs for no earlier slot. Earlier releases break
//     rule 1. So they get no word on a reserve, and no process pledges while a note of theirs may count.
//  3. A member certifies a reserve that all three others have pledged in one generation, since its start and its last share.
//  4. Two certificates from after its start give a member the reserve, in a generation that it would sign for.
//     One of them is honest. So the member had the leaf unused, and cannot have signed there since.

// ErrReserve says that a reserve lacks a member's coin share.
var ErrReserve = errors.New("its leaf is a reserve, which takes all four members")

// ReserveWord is a member's pledges, as Unused, and those of the same leaves that it certifies.
type ReserveWord struct {
	LeafWord
	Certified []uint32
}

// testimony is what the other members of a generation have said of its reserves. A start forgets it.
type testimony struct {
	heard  [txmss.Members]duty.Slot // the slot of each seat's latest word that has counted
	leaves map[uint32]reserveWords
}

type reserveWords struct {
	pledgedIn  [txmss.Members]duty.Slot
	certifiers uint8 // a bit for each seat
}

func (g *Guard) isReserve(v *cluster.Validator, s duty.Slot, leaf uint32) bool {
	return v.Izar.Layout.IsReserve(leaf, uint64(g.chain.EpochOf(s)))
}

// OfferReserves returns some unused reserves, as Leaves does of the other leaves. It ends the lane's certificates,
// so no coin share for a reserve may leave without it. Slot s must have begun.
func (g *Guard) OfferReserves(v *cluster.Validator, s duty.Slot, kind duty.Kind, m xmss.Message) []uint32 {
	g.mu.Lock()
	defer g.mu.Unlock()
	timely, err := g.timelyLeaves(v, s, kind, turnOf(m))
	if err != nil || g.checkNotes(v, s, kind, true) != nil {
		return nil
	}
	free := slices.DeleteFunc(timely, func(leaf uint32) bool { return !g.isReserve(v, s, leaf) || g.isUsed(v, leaf) })
	if len(free) == 0 {
		return nil
	}
	lane := laneID{v.Izar.Key, kind}
	g.quietFrom[lane] = max(g.quietFrom[lane], s+1)
	return free[:min(len(free), MostLeaves)]
}

// pledgesCountFrom returns the first slot for which none of our processes has sent a share of a lane's reserves.
func (g *Guard) pledgesCountFrom(v *cluster.Validator, kind duty.Kind) duty.Slot {
	return max(g.tenureBegins(v), g.quietFrom[laneID{v.Izar.Key, kind}], 1)
}

// GiveReserveWord is GiveLeafWord for the reserves. Its Slot is 0 if we may not speak, or the key is too young to have any.
func (g *Guard) GiveReserveWord(v *cluster.Validator, self txmss.Seat, s duty.Slot) (word ReserveWord) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.maySpeak(v, s) || !g.notesHaveLapsed(v, s) || !v.Izar.Layout.HasReserves(uint64(g.chain.EpochOf(s))) {
		return word
	}
	word.Slot, g.lanesFrom = s, max(g.lanesFrom, s)
	for kind := range lanes {
		from := g.pledgesCountFrom(v, kind)
		for _, leaf := range g.unusedLeaves(v, s, kind, true) {
			word.Unused = append(word.Unused, leaf)
			pledgedIn := g.tenureOf(v).reserves.leaves[leaf].pledgedIn
			if pledgedIn[self] = from; slices.Min(pledgedIn[:]) >= from {
				word.Certified = append(word.Certified, leaf)
			}
		}
	}
	slices.Sort(word.Unused)
	slices.Sort(word.Certified)
	return word
}

// HearReserveWord is HearLeafWord for the reserves.
func (g *Guard) HearReserveWord(v *cluster.Validator, self, from txmss.Seat, word ReserveWord) (regained bool) {
	pledged, certified := slices.Sorted(slices.Values(word.Unused)), slices.Sorted(slices.Values(word.Certified))
	g.mu.Lock()
	defer g.mu.Unlock()
	regained = g.countWord(v, self, from, word.LeafWord)
	t := g.tenureOf(v)
	if word.Slot < g.tenureBegins(v) || !g.maySpeak(v, word.Slot) {
		return regained
	}
	known, first := t.reserves.leaves, g.firstOpenFor(v.Operators)
	t.reserves.heard[from], t.reserves.leaves = max(t.reserves.heard[from], word.Slot), map[uint32]reserveWords{}
	for _, lane := range lanes {
		alive, _ := v.Izar.Layout.LaneLeaves(lane, uint64(g.latestEpoch), 0) // outside its life, a key has none
		for _, leaf := range alive {
			words := known[leaf.Leaf]
			if _, named := slices.BinarySearch(pledged, leaf.Leaf); named {
				words.pledgedIn[from] = max(words.pledgedIn[from], word.Slot)
			}
			if _, named := slices.BinarySearch(certified, leaf.Leaf); named {
				words.certifiers |= 1 << from
			}
			if bits.OnesCount8(words.certifiers) > cluster.Tolerated(txmss.Members) && !g.has(t, first, leaf) {
				t.regained[leaf.Leaf], regained = true, true
			}
			if words != (reserveWords{}) {
				t.reserves.leaves[leaf.Leaf] = words
			}
		}
	}
	return regained
}

// WantsReserveWord reports whether to ask a member for its word of slot s: after a start, after a share, and in each period.
// One that has not answered within an epoch is asked only once an epoch.
func (g *Guard) WantsReserveWord(v *cluster.Validator, from txmss.Seat, s duty.Slot) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	epoch := g.chain.EpochOf(s)
	_, born, err := v.Izar.Layout.LaneLeaf(txmss.BlockLane, uint64(epoch))
	if err != nil || !v.Izar.Layout.HasReserves(born) {
		return false
	}
	first := g.chain.FirstSlot(duty.Epoch(born))
	for kind := range lanes {
		first = max(first, g.pledgesCountFrom(v, kind))
	}
	return g.tenureOf(v).reserves.heard[from] < first && first <= s && g.maySpeak(v, s) &&
		(uint64(s-first) <= g.chain.SlotsPerEpoch || s == g.chain.FirstSlot(epoch))
}
