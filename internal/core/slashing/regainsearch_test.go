package slashing_test

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The models of words and reserves follow two members. Here three real guards follow one leaf, as it becomes a reserve.
// The fourth member says whatever helps, each start finds an empty disk, and any word may come late or again.

const (
	followedLeaf = 21
	liarsSeat    = txmss.Members - 1
	searchFrom   = 557
	searchUntil  = 570
)

type spokenWord struct {
	from    txmss.Seat
	plain   slashing.LeafWord
	reserve slashing.ReserveWord
}

type leafWalk struct {
	*leafRig
	random   *rand.Rand
	openings map[duty.Slot][2]*slashing.Opening // with three shares, and with all

	slot            duty.Slot
	guards          [liarsSeat]*slashing.Guard
	words           []spokenWord
	shares, signers map[duty.Slot]uint // a bit for each honest seat
}

func (w *leafWalk) start(seat txmss.Seat, first duty.Slot, isStall bool) {
	if isStall {
		w.guards[seat].Close()
	} else {
		w.guards[seat] = slashing.NewGuard(openLeafStore(w.T, memdisk.New()), w.chain)
	}
	g := w.guards[seat]
	g.OpenFrom(first)
	g.SetView(dealer.Pool, shared)
	g.SetOldReaders(dealer.Pool, *noOldReaders)
	g.Enter(w.chain.EpochOf(w.slot))
}

func (w *leafWalk) beginSlot() {
	for _, g := range w.guards {
		proposers := []*cluster.Validator{w.validator}[:w.random.IntN(2)]
		g.BookLanes(w.slot+2, proposers, duty.KindProposal)
		g.Enter(w.chain.EpochOf(w.slot))
		if g.OpenSlot(w.slot); w.random.IntN(4) > 0 { // or else it lends its share
			g.ConfirmSlot()
		}
	}
}

func (w *leafWalk) speak(seat txmss.Seat) {
	g := w.guards[seat]
	w.words = append(w.words, spokenWord{seat, g.GiveLeafWord(w.validator, w.slot), g.GiveReserveWord(w.validator, seat, w.slot)})
}

func (w *leafWalk) listen(seat txmss.Seat) {
	lie := slashing.LeafWord{Slot: w.slot, Unused: []uint32{followedLeaf}}
	for _, word := range append(slices.Clip(w.words), spokenWord{liarsSeat, lie, slashing.ReserveWord{LeafWord: lie, Certified: lie.Unused}}) {
		if word.from != seat && (word.plain.Slot == w.slot || w.random.IntN(8) == 0) {
			w.guards[seat].HearLeafWord(w.validator, seat, word.from, word.plain)
			w.guards[seat].HearReserveWord(w.validator, seat, word.from, word.reserve)
		}
	}
}

func (w *leafWalk) share(seat txmss.Seat, s duty.Slot) {
	g, m := w.guards[seat], w.openings[s][0].Use().Message
	atHand, _ := g.Leaves(w.validator, s, duty.KindProposal, m, false)
	if g.Open(s) && slices.Contains(append(atHand, g.OfferReserves(w.validator, s, duty.KindProposal, m)...), followedLeaf) {
		w.shares[s] |= 1 << seat
	}
}

func (w *leafWalk) use(seat txmss.Seat, s duty.Slot) {
	g, others := w.guards[seat], bits.OnesCount(w.shares[s]&^(1<<seat))
	if others > 0 && g.Open(s) && g.RecordUse(w.validator, s, duty.KindProposal, w.openings[s][others-1]) == nil {
		w.signers[s] |= 1 << seat
	}
}

// step has some members do the same, since a second use takes several in concert.
func (w *leafWalk) step() {
	act, s := w.random.IntN(16), w.slot-duty.Slot(w.random.IntN(4)/3)
	idler := txmss.Seat(w.random.IntN(liarsSeat + 2))
	for seat := range txmss.Seat(liarsSeat) {
		switch {
		case seat == idler:
		case act < 6:
			w.speak(seat)
		case act < 11:
			w.listen(seat)
		case act < 13:
			w.share(seat, s)
		case act < 15:
			w.use(seat, s)
		case idler < liarsSeat && w.random.IntN(4) > 0:
			w.start(seat, w.slot+1, w.random.IntN(4) == 0)
		}
	}
}

// signatures returns for how many messages the liar can make a signature at the leaf.
func (w *leafWalk) signatures(seed uint64) (count int) {
	w.random, w.words, w.shares, w.signers = rand.New(rand.NewPCG(seed, 0)), nil, map[duty.Slot]uint{}, map[duty.Slot]uint{}
	w.slot = searchFrom + duty.Slot(seed%4)
	for seat := range txmss.Seat(liarsSeat) {
		w.start(seat, 1, false)
	}
	for ; w.slot < searchUntil; w.slot++ {
		w.beginSlot()
		for range w.random.IntN(12) {
			w.step()
		}
	}
	for _, signers := range w.signers {
		if bits.OnesCount(signers)+1 >= txmss.Threshold {
			count++
		}
	}
	return count
}

func TestThreeGuardsBesideALiarSignOnceAtALeaf(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := &leafWalk{leafRig: newLeafRig(t), openings: map[duty.Slot][2]*slashing.Opening{}}
	for s := duty.Slot(searchFrom - 1); s < searchUntil; s++ {
		block := propose(0, s, 1)
		w.openings[s] = [2]*slashing.Opening{w.at(followedLeaf, 0, block).Opening, w.unanimouslyAt(followedLeaf, block).Opening}
	}
	const walks = 5000
	signed := 0
	for seed := range uint64(walks) {
		count := w.signatures(seed)
		if signed += count; count > 1 {
			t.Fatalf("with the seed %d, these seats have signed at the leaf, by slot: %v", seed, w.signers)
		}
	}
	if signed < walks/10 {
		t.Errorf("only %d walks have used the leaf", signed)
	}
}
