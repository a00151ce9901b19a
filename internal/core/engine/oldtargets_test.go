package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// In an epoch's first slot, two honest nodes have the block and one lacks it. The liar leads the second round before
// one of the two has answered. So its reports prove no value, and it proposes the last block but one.
func TestALiarThatLeavesAReportOutGetsNoOldTargetSigned(t *testing.T) {
	for late := 100 * time.Millisecond; late <= time.Second; late += 100 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) { leaveAReportOut(t, late) })
	}
}

func leaveAReportOut(t *testing.T, late time.Duration) {
	const s = firstSlot + slotsPerEpoch
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	for _, m := range n.members {
		m.lag = step
		m.blockLag = n.attestationWait - 2*step
	}
	n.members[n.leader(s, 3)].headless = true
	n.answerLate(n.members[n.leader(s, 4)], s, n.attestationWait+late)
	epoch := chain.EpochOf(s)
	stale := duty.Attestation{
		Slot: s, Head: blockOf(s - 2),
		Source: duty.Checkpoint{Epoch: epoch - 1}, Target: duty.Checkpoint{Epoch: epoch, Root: blockOf(s - 2)},
	}
	n.liesAs(n.leader(s, 2), func(_ cluster.OperatorID, m *wire.Consensus) bool {
		if m.Type == qbft.Propose {
			m.Value = stale.Bytes()
		}
		return m.Round == 1 || m.Type == qbft.Propose || m.Type == qbft.RoundChange
	})
	n.members[n.leader(s, 2)].answer = func(duty.Attestation) duty.Attestation { return stale }
	n.runTo(s+1, -step)
	if got := n.votes[s].Target.Root; got != blockOf(s) && got != blockOf(s-1) {
		t.Errorf("the target %.10s landed, which no honest node names", got)
	}
}

// One member is dead, and the others have three heads, so the committee signs its target.
// Each member is the dead one once, and each subset of the others has the target's payload.
func TestAVoteForTheTargetGivesItsPayloadTheStatusOfMostNodes(t *testing.T) {
	const s = firstSlot + 4
	target := blockOf(firstSlot)
	for dead := range cluster.OperatorID(4) {
		for have := range 8 {
			t.Run(fmt.Sprintf("operator %d is dead, %03b have it", dead+1, have), func(t *testing.T) {
				g := newGloasNetwork(t, 4, firstSlot-slotsPerEpoch)
				g.runTo(s, -step)
				g.kill(dead + 1)
				alive := slices.DeleteFunc([]cluster.OperatorID{1, 2, 3, 4}, func(id cluster.OperatorID) bool { return id == dead+1 })
				count := 0
				for i, id := range alive {
					count += have >> i & 1
					g.members[id].see(s, blockOf(s-duty.Slot(i)), target)
					g.post(id, engine.PayloadStatus{Block: target, Present: have>>i&1 == 1})
				}
				g.intercept = nil
				g.runTo(s+1, -step)
				if vote := g.votes[s]; vote.Head != target || vote.Index != uint64(count/2) {
					t.Errorf("the head %.6s landed with the index %d, want %.6s and %d", vote.Head, vote.Index, target, count/2)
				}
			})
		}
	}
}

// withThreeHeads runs a slot in which one member is dead, and the others' nodes have three heads.
// So many of those have announced the target's payload. The others have said nothing of it, as after a restart.
// builtOn is what the nodes' past blocks show.
func withThreeHeads(t *testing.T, announced int, builtOn map[duty.Root]bool) (_ duty.Attestation, landed bool) {
	const s = firstSlot + 4
	g := newGloasNetwork(t, 4, firstSlot-slotsPerEpoch)
	g.runTo(s, -step)
	g.kill(4)
	for i, id := range []cluster.OperatorID{1, 2, 3} {
		g.members[id].see(s, blockOf(s-duty.Slot(i)), blockOf(firstSlot))
		g.members[id].builtOn = builtOn
		if i < announced {
			g.post(id, engine.PayloadStatus{Block: blockOf(firstSlot), Present: true})
		}
	}
	g.intercept = nil
	g.runTo(s+1, -step)
	vote, landed := g.votes[s]
	return vote, landed
}

func TestRestartedMembersDoNotDenyTheTargetsPayload(t *testing.T) {
	for announced := range 3 {
		if vote, landed := withThreeHeads(t, announced, nil); landed && vote.Index != 1 || announced == 2 && !landed {
			t.Errorf("%d nodes announced the payload; landed: %v, with the index %d", announced, landed, vote.Index)
		}
	}
}

func TestRestartedMembersWithThreeHeadsStillAttest(t *testing.T) {
	for announced := range 2 {
		for index, present := range []bool{false, true} {
			vote, landed := withThreeHeads(t, announced, map[duty.Root]bool{blockOf(firstSlot): present})
			if !landed || vote.Index != uint64(index) {
				t.Errorf("%d nodes announced the payload; landed: %v, with the index %d, want %d", announced, landed, vote.Index, index)
			}
		}
	}
}

// Gloas's first slot is empty. A node calls the block before it full, but the chain takes no vote for that with the index 1.
func TestATargetFromBeforeGloasGetsTheIndexZero(t *testing.T) {
	const s = firstSlot + 4
	target := blockOf(firstSlot - 1)
	for _, announced := range []bool{false, true} {
		g := newGloasNetwork(t, 4, firstSlot)
		g.runTo(firstSlot-1, -step)
		for _, id := range g.committee().Members {
			if announced {
				g.post(id, engine.PayloadStatus{Block: target, Present: true})
			}
		}
		g.drain()
		g.runTo(s, -step)
		g.kill(4)
		for i, id := range []cluster.OperatorID{1, 2, 3} {
			g.members[id].see(s, blockOf(s-duty.Slot(i)), target)
		}
		g.intercept = nil
		g.runTo(s+1, -step)
		if vote := g.votes[s]; vote.Head != target || vote.Index != 0 {
			t.Errorf("announced: %v; the head %.6s landed with the index %d", announced, vote.Head, vote.Index)
		}
	}
}
