package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// marksIn runs a slot, and reports whether a member has marked its vote.
func (n *network) marksIn(s duty.Slot) (marked bool) {
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		vote, votes := f.(*wire.Consensus)
		marked = marked || votes && vote.Marked && vote.Instance.Slot == s
		return f
	}
	n.runTo(s+1, -step)
	if _, landed := n.landed[s]; !landed {
		n.t.Errorf("slot %d was missed", s)
	}
	return marked
}

func TestAnEarlyBlockLandsWithNoCommitBesideFDeadMembers(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		n := newChainNetwork(t, 3*f+1)
		n.runTo(firstSlot+1, -step)
		for id := range cluster.OperatorID(f) {
			n.kill(id + 1)
		}
		n.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
			if vote, votes := f.(*wire.Consensus); votes && vote.Type == qbft.Commit {
				return nil
			}
			return f
		}
		n.expectHeads(4, 0)
	}
}

func TestMembersMarkOnlyABlockThatFPlusOneOfThemHaveEarly(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 3
	all := func(change func(*member)) func(*network) {
		return func(n *network) {
			for _, m := range n.members {
				change(m)
			}
		}
	}
	for name, c := range map[string]struct {
		arrange func(*network)
		marks   bool
	}{
		"all is well":                  {func(*network) {}, true},
		"a block comes late":           {all(func(m *member) { m.blockLag = 1900 * time.Millisecond }), false},
		"the nodes' answers are stale": {all(func(m *member) { m.seeHead(1) }), false},
		"a member is dead":             {func(n *network) { n.kill(4) }, true},
		"f nodes lag":                  {func(n *network) { n.members[4].blockLag = 3 * time.Second }, true},
		"f+1 nodes lag":                {func(n *network) { n.members[3].blockLag, n.members[4].blockLag = 3*time.Second, 3*time.Second }, true},
		"2f+1 nodes stand still":       {all(func(m *member) { m.headless = m.Self != 1 }), false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newChainNetwork(t, 4)
			n.runTo(s-1, -step)
			c.arrange(n)
			if got := n.marksIn(s); got != c.marks {
				t.Errorf("marked: %v, want %v", got, c.marks)
			}
		})
	}
}

// loneBlock runs a slot in which one node of four has the block at once, two have it late, and one member is dead.
func loneBlock(t *testing.T, s duty.Slot, early cluster.OperatorID, lag time.Duration) *network {
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	n.kill(early%4 + 1)
	for id, m := range n.members {
		if id != early {
			m.blockLag = lag
		}
	}
	n.runTo(s+1, -step)
	return n
}

func TestALoneBlockBesideAMemberThatHasJustDiedCostsNoDuty(t *testing.T) {
	tier.Slow(t)
	for _, s := range []duty.Slot{firstSlot + 1, firstSlot + 2, firstSlot + slotsPerEpoch} {
		t.Run(fmt.Sprint("slot ", s), func(t *testing.T) {
			t.Parallel()
			for early := range cluster.OperatorID(4) {
				for _, lag := range []time.Duration{2100, 2700, 3200, 5000} {
					n := loneBlock(t, s, early+1, lag*time.Millisecond)
					if _, landed := n.landed[s]; !landed || n.votes[s].Head != blockOf(s-1) {
						t.Errorf("member %d is early by %d ms; landed: %v, with the head %v", early+1, lag, landed, n.votes[s].Head)
					}
				}
			}
		})
	}
}

func TestALastingLagBesideADeadMemberCostsNoDuty(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 2
	n := loneBlock(t, s, 1, 5*time.Second)
	for later := duty.Slot(s + 1); later < s+2*slotsPerEpoch; later++ {
		if n.marksIn(later) {
			t.Errorf("a vote of slot %d was marked", later)
		}
	}
}

// The liar's sighting draws the one member that has the block into marking it. The liar says nothing else.
func TestAMarkedBlockThatNoOtherHonestNodeEverHasLands(t *testing.T) {
	for _, s := range []duty.Slot{firstSlot + 1, firstSlot + 2, firstSlot + slotsPerEpoch} {
		t.Run(fmt.Sprint("slot ", s), func(t *testing.T) {
			t.Parallel()
			for k := range cluster.OperatorID(8) {
				early, liar, losesMark := k%4+1, (k+3)%4+1, k >= 4
				n := newChainNetwork(t, 4)
				n.runTo(s, -step)
				for id, m := range n.members {
					m.headless = id != early && id != liar
				}
				n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
					m, votes := f.(*wire.Consensus)
					lost := losesMark && from == early && votes && m.Marked && n.now.Before(chain.Start(s).Add(time.Second))
					if lost || from == liar && (to != early || !votes || m.Type != qbft.Prepare || m.Round > 1) {
						return nil
					}
					return f
				}
				n.runTo(s+1, -step)
				if got := n.votes[s].Head; got != blockOf(s) {
					t.Errorf("member %d has the block, its mark is lost: %v; the head %v landed", early, losesMark, got)
				}
			}
		})
	}
}

// No honest node has the slot's block. The liar signs its head's proof in two members' names, with its own key.
func TestAForgedProofGetsNoHeadSigned(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 2
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	n.members[2].headless, n.members[3].headless, n.members[4].headless = true, true, true
	forged := false
	n.liesAs(1, func(_ cluster.OperatorID, m *wire.Consensus) bool {
		if len(m.Sightings) == 1 {
			m.Sightings = append(m.Sightings, qbft.Sighting{Signer: 1, Signature: m.Sightings[0].Signature})
			m.Marked, forged = true, true
		}
		return true
	})
	n.runTo(s+1, -step)
	if got := n.votes[s].Head; !forged || got != blockOf(s-1) {
		t.Errorf("the head %v landed; the liar forged a proof: %v", got, forged)
	}
}

// Two members are close together, the third is far from both, and the fourth is dead.
func TestMarksSaveAFarHop(t *testing.T) {
	t.Parallel()
	n := newChainNetwork(t, 4)
	n.kill(4)
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if from != 3 && to != 3 {
			return f
		}
		at, sent := n.now.Add(farHop), engine.Received{From: from, Frame: wire.Encode(n.now, f)}
		n.delayed[at] = append(n.delayed[at], func() { n.post(to, sent) })
		return nil
	}
	n.expectHeads(4, 0)
	n.expectLandedWithin(2 * farHop)
}

// The miser votes and marks, and gives no partial. The other nodes are late, so the vote is old when the partials come.
func TestAFarVoteThatLateNodesHaveSlowedWaitsForNoLastPartial(t *testing.T) {
	t.Parallel()
	const s, hop = firstSlot + 2, 4 * step
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	miser := n.leader(s, 4) // no collector
	for id, m := range n.members {
		m.lag = hop
		if id != miser {
			m.blockLag = lateBy / 2
		}
	}
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if _, isPartials := f.(*wire.Partials); isPartials && from == miser {
			return nil
		}
		return f
	}
	if n.runTo(s+5, -step); n.landed[s+4] != lateBy/2+2*hop {
		t.Errorf("it landed after %v", n.landed[s+4])
	}
}

// twoBlocks runs a slot whose proposer has shown one block to the odd members' nodes, and another to the even ones'.
func twoBlocks(t *testing.T, size int, dead ...cluster.OperatorID) {
	const s = firstSlot + 2
	n := newChainNetwork(t, size)
	n.runTo(s, -step)
	for _, id := range dead {
		n.kill(id)
	}
	for _, m := range n.members {
		m.headless, m.lag = true, step
	}
	n.runTo(s, step)
	for id, m := range n.members {
		block := duty.Root{0xb0, byte(id % 2)}
		m.see(s, block, blockOf(firstSlot))
		n.post(id, engine.Head{Slot: s, Root: block})
	}
	marked := map[qbft.Digest]bool{}
	n.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if m, votes := f.(*wire.Consensus); votes && m.Marked {
			marked[m.Digest] = true
		}
		return f
	}
	n.intercept = func(m *member, action engine.Action) bool { // each half hears itself first
		send, sends := action.(engine.Send)
		if !sends || send.To%2 == m.Self%2 {
			return false
		}
		at := n.now.Add(3 * step)
		n.delayed[at] = append(n.delayed[at], func() { m.process.Send(send.To, send.Frame) })
		return true
	}
	n.runTo(s+1, -step)
	if _, landed := n.landed[s]; !landed || len(marked) != 2 {
		t.Errorf("landed: %v, with marks on %d blocks", landed, len(marked))
	}
}

func TestMarksOnTwoBlocksOfOneSlotCostNoDuty(t *testing.T) {
	t.Parallel()
	twoBlocks(t, 4)
	twoBlocks(t, 7)
}

func TestMarksOnTwoBlocksOfOneSlotCostNoDutyBesideADeadMember(t *testing.T) {
	known.Bug(t, "M190", "landed: false, with marks on 2 blocks")
	twoBlocks(t, 7, 7)
}

// A mark is a promise that is kept in memory alone. The disk's record of the slot would keep the member silent too,
// so it also comes back from a copy that lacks that record.
func TestAMemberThatRestartsAfterItsMarkSaysNoMoreInThatSlot(t *testing.T) {
	t.Parallel()
	restartAfterAMark(t, false)
	restartAfterAMark(t, true)
}

func restartAfterAMark(t *testing.T, fromCopy bool) {
	const s = firstSlot + 2
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	disk := n.members[1].disk
	if fromCopy {
		disk = disk.Clone()
	}
	n.members[3].headless, n.members[4].headless = true, true
	marked := false
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		vote, votes := f.(*wire.Consensus)
		if marked = marked || votes && vote.Marked && from == 1; votes && to > 2 {
			return nil
		}
		return f
	}
	n.runTo(s, 100*time.Millisecond)
	if _, landed := n.landed[s]; landed || !marked {
		t.Fatalf("before the restart, it has marked: %v; the vote has landed: %v", marked, landed)
	}
	n.start(1, disk)
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if vote, votes := f.(*wire.Consensus); votes && from == 1 {
			t.Errorf("it sent a message of the type %d", vote.Type)
		}
		return f
	}
	n.runTo(s+1, -step)
}
