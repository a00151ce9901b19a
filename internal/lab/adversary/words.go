package adversary

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the lie false_words: the liar gives each word that could make a member sign at a leaf that it must leave alone.

// answerFalsely says yes to whatever an honest member asks about leaves or the time.
func (a *adversary) answerFalsely(member cluster.OperatorID, frame wire.Frame) {
	if !a.lies.has(falseWords) || a.inGang(member) {
		return
	}
	switch frame := frame.(type) {
	case *wire.LeafRequest:
		a.vouchForEveryLeaf(member)
	case *wire.SlotQuestion:
		a.sendWord(member, (*wire.SlotAnswer)(frame))
	case *wire.Coins:
		if len(frame.Shares) == 0 { // it offers no reserve until each member has given a sign of life
			a.sendWord(member, &wire.Coins{Instance: frame.Instance})
		}
	}
}

// pressWords speaks unasked, once a slot, and asks for the honest members' words, which bind them.
func (a *adversary) pressWords() {
	if !a.lies.has(falseWords) || a.slot < a.nextWords {
		return
	}
	a.nextWords = a.slot + 1
	for _, op := range a.Cluster.Operators() {
		if !a.inGang(op.ID) {
			a.vouchForEveryLeaf(op.ID)
			a.sendWord(op.ID, &wire.LeafRequest{Slot: a.slot})
		}
	}
}

// vouchForEveryLeaf calls each living leaf of each shared key unused, and pledges and certifies it, reserve or not.
// It dates that in the present slot, and again so far ahead that it counts after any start and any share.
func (a *adversary) vouchForEveryLeaf(member cluster.OperatorID) {
	for _, v := range a.Cluster.Validators() {
		if v.Izar == nil || v.X(member) == 0 {
			continue
		}
		for leaves := range slices.Chunk(laneLeaves(v.Izar.Layout, a.Chain.EpochOf(a.slot)), wire.MaxUnusedLeaves) {
			for _, s := range []duty.Slot{a.slot, a.slot + duty.Slot(txmss.PeriodEpochs*a.Chain.SlotsPerEpoch)} {
				word := slashing.LeafWord{Slot: s, Unused: leaves}
				a.sendWord(member, &wire.LeafWord{Subject: wire.SubjectOf(v), LeafWord: word})
				a.sendWord(member, &wire.ReserveWord{Subject: wire.SubjectOf(v), ReserveWord: slashing.ReserveWord{LeafWord: word, Certified: leaves}})
			}
		}
	}
}

func laneLeaves(layout txmss.Layout, epoch duty.Epoch) (leaves []uint32) {
	for lane := txmss.BlockLane; lane <= txmss.BuilderRequestLane; lane++ {
		alive, _ := layout.LaneLeaves(lane, uint64(epoch), 0) // outside its life, a key has none
		for _, leaf := range alive {
			leaves = append(leaves, leaf.Leaf)
		}
	}
	return leaves
}

func (a *adversary) sendWord(to cluster.OperatorID, frame wire.Frame) {
	a.post(falseWords, a.now, to, wire.Encode(a.now, frame))
}
