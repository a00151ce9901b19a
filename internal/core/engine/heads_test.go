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
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

const (
	lateBy    = 300 * time.Millisecond
	afterWait = 3500 * time.Millisecond // a lag with which a block comes well after the wait's end
)

// newChainNetwork has beacon nodes whose attestation data names the last block that they have announced.
func newChainNetwork(t *testing.T, size int) *network { return newNetwork(t, size).withChain() }

func (n *network) withChain() *network {
	for _, m := range n.members {
		m.answer = func(a duty.Attestation) duty.Attestation {
			a.Head = blockOf(m.announced)
			a.Target.Root = blockOf(min(m.announced, chain.FirstSlot(a.Target.Epoch)))
			return a
		}
	}
	return n
}

// expectHeads wants the votes of so many slots, from firstSlot on, to name the block so many slots before their own.
func (n *network) expectHeads(slots, behind duty.Slot) {
	n.t.Helper()
	n.runTo(firstSlot+slots, -step)
	for s := duty.Slot(firstSlot); s < firstSlot+slots; s++ {
		if got := n.votes[s].Head; got != blockOf(s-behind) {
			n.t.Errorf("slot %d: the head %v landed, want the block of slot %d", s, got, s-behind)
		}
	}
}

// In an epoch's first slot the late member knows no source yet, and must wait for its own block.
func TestALateMemberThatIsNeededVotesByWhatItsNodeSaidInTheSlotBefore(t *testing.T) {
	n := newChainNetwork(t, 4)
	n.kill(1)
	late := n.members[2]
	late.blockLag = lateBy
	n.intercept = func(m *member, action engine.Action) bool {
		if fetch, ok := action.(engine.Fetch); ok && m.announced < fetch.Query.Slot {
			t.Errorf("operator %d asked about slot %d before its block", m.Self, fetch.Query.Slot)
		}
		return false
	}
	n.expectHeads(slotsPerEpoch+2, 0)
	for s, into := range n.landed {
		want := time.Duration(0)
		if s%slotsPerEpoch == 0 {
			want = lateBy
		}
		if into != want {
			t.Errorf("slot %d landed after %v, want %v", s, into, want)
		}
	}
}

func TestAMemberWhoseNodeAnnouncesNoBlockVotesWhenTheWaitEnds(t *testing.T) {
	n := newNetwork(t, 4)
	n.kill(1)
	n.members[2].headless = true
	n.expectLanded("xxxx")
	n.expectLandedWithin(n.attestationWait)
}

func TestThePoolsWaitGoesBeforeTheOperatorsOwnFromItsEpoch(t *testing.T) {
	const poolsWait = time.Second
	n := newNetwork(t, 4)
	from := chain.EpochOf(firstSlot) + 2 // the restarts cost the first epoch
	n.policies = []duty.PolicyChange{{}, {From: from, Policy: duty.Policy{AttestationWait: poolsWait}}}
	for _, id := range n.committee().Members {
		n.start(id, memdisk.New()).headless = true
	}
	first := chain.FirstSlot(from)
	n.runTo(first+2, 0)
	if n.landed[first-1] != n.attestationWait || n.landed[first+1] != poolsWait {
		t.Errorf("the votes landed after %v", n.landed)
	}
}

// The late member's node moves to another branch, either before the slot or in it. So its last answer is stale.
func TestWhatANodeSaidBeforeAReorgIsNotVotedBy(t *testing.T) {
	const s = firstSlot + 2
	for _, reorgAt := range []time.Duration{-time.Second, lateBy / 2} {
		n := newChainNetwork(t, 4)
		n.kill(1)
		n.runTo(s, -2*time.Second)
		n.members[3].blockLag = lateBy
		n.members[4].blockLag = lateBy
		late := n.members[2]
		late.see(s, duty.Root{0xf1}, forkedTarget)
		late.headless = true
		n.runTo(s, reorgAt)
		n.post(late.Self, engine.Head{Slot: s - 1, Root: duty.Root{0xf1}})
		n.expectLanded("xx.")
	}
}

// The late member's node still has the orphan for its target, when the others' votes come.
func TestAValueThatWasInvalidCountsOnceOurNodeAgreesWithIt(t *testing.T) {
	const s = firstSlot + 1
	n := newChainNetwork(t, 4)
	n.kill(1)
	n.runTo(s, -step)
	n.members[2].blockLag = lateBy
	for _, m := range n.members {
		m.see(s, blockOf(s), blockOf(firstSlot-1))
	}
	n.expectLanded("xx")
	if n.landed[s] != lateBy || n.highestRound != 1 {
		t.Errorf("it landed after %v, in round %d", n.landed[s], n.highestRound)
	}
}

// The block comes a moment before the wait ends, so the first votes for it cross the others' votes for its parent.
func TestTheBlockIsNamedIfFPlusOneMembersHaveItWhenTheWaitEnds(t *testing.T) {
	t.Run("with sightings", func(t *testing.T) { expectTheBlockOfFPlusOne(t, false) })
	t.Run("with none", func(t *testing.T) { expectTheBlockOfFPlusOne(t, true) })
}

func expectTheBlockOfFPlusOne(t *testing.T, unsighted bool) {
	for _, size := range []int{4, 7} {
		f := size / 3
		for haveIt, behind := range map[int]duty.Slot{f: 1, f + 1: 0} {
			t.Run(fmt.Sprint(haveIt, " of ", size), func(t *testing.T) {
				n := newChainNetwork(t, size)
				for id, m := range n.members {
					m.lag = 100 * time.Millisecond
					m.blockLag = n.attestationWait + step
					if int(id) <= haveIt {
						m.blockLag = n.attestationWait - step
					}
				}
				n.members[1].lag *= 2 // so that a leader has a quorum of reports before it has this member's
				n.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
					if vote, ok := f.(*wire.Consensus); ok && unsighted {
						vote.Marked, vote.Sightings = false, nil
					}
					return f
				}
				n.expectHeads(slotsPerEpoch+1, behind)
			})
		}
	}
}

// liesAs replaces a member's messages of consensus.
func (n *network) liesAs(liar cluster.OperatorID, lie func(to cluster.OperatorID, m *wire.Consensus) (sent bool)) {
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if m, ok := f.(*wire.Consensus); ok && from == liar && !lie(to, m) {
			return nil
		}
		return f
	}
}

// The liar splits the first round, leads the second, and puts a head of its own making into each value and vote.
func TestAHeadThatOnlyALiarNamesIsNeverSigned(t *testing.T) {
	for _, s := range []duty.Slot{firstSlot, firstSlot + 2} {
		n := newChainNetwork(t, 4)
		n.runTo(s, -step)
		liar := n.members[n.leader(s, 2)]
		n.members[n.leader(s, 3)].blockLag = afterWait
		n.members[n.leader(s, 4)].blockLag = afterWait
		forged := liar.answer(duty.Attestation{
			Slot: s, Source: duty.Checkpoint{Epoch: 9}, Target: duty.Checkpoint{Epoch: 10},
		})
		forged.Head = duty.Root{0xbd}
		if s == firstSlot {
			forged.Target.Root = forged.Head
		} else {
			forged.Target.Root = blockOf(firstSlot)
		}
		proposed := false
		n.liesAs(liar.Self, func(_ cluster.OperatorID, m *wire.Consensus) bool {
			proposed = proposed || m.Type == qbft.Propose
			m.Marked, m.Sightings = false, nil // they are of the true head, and would give the liar away
			if m.Type == qbft.Prepare || m.Type == qbft.Commit {
				m.Digest = qbft.DigestOf(forged.Bytes())
			}
			if m.Type != qbft.RoundChange && len(m.Value) > 0 {
				m.Value = forged.Bytes()
			}
			return true
		})
		n.runTo(s+1, -step)
		if got := n.votes[s].Head; !proposed || got != blockOf(s) && got != blockOf(s-1) {
			t.Errorf("slot %d: the head %v landed; the liar proposed: %v", s, got, proposed)
		}
	}
}

// One honest member has the block, and leads the second round. The liar tells only that member that it has it too.
// If the liar signs its word, the leader can pass that on, and the block is named at once.
func TestAVoteTowardsTheLeaderAloneDoesNotCostARound(t *testing.T) {
	const s = firstSlot + 2
	for _, want := range []struct {
		signs bool
		head  duty.Slot
		round qbft.Round
	}{{false, s - 1, 2}, {true, s, 1}} {
		n := newChainNetwork(t, 4)
		n.runTo(s, -step)
		leader := n.leader(s, 2)
		n.members[n.leader(s, 3)].blockLag = afterWait
		n.members[n.leader(s, 4)].blockLag = afterWait
		n.liesAs(n.leader(s, 5), func(to cluster.OperatorID, m *wire.Consensus) bool {
			if !want.signs {
				m.Marked, m.Sightings = false, nil
			}
			return to == leader && m.Type == qbft.Prepare && m.Round == 1
		})
		n.runTo(s+1, -step)
		if n.votes[s].Head != blockOf(want.head) || n.highestRound != want.round {
			t.Errorf("the liar signs: %v; the head %v landed, in round %d", want.signs, n.votes[s].Head, n.highestRound)
		}
	}
}

func TestMembersThatShareNoHeadNameTheirTarget(t *testing.T) {
	n := newNetwork(t, 4)
	target := blockOf(firstSlot)
	for id, m := range n.members {
		m.see(firstSlot+1, duty.Root{0xa0, byte(id)}, target)
	}
	n.expectLanded("xx")
	for s, vote := range n.votes {
		if vote.Head != target {
			t.Errorf("slot %d: the head %v landed", s, vote.Head)
		}
	}
}

// The member's clock is an epoch ahead. A node that is asked about a slot that early may keep its answer until then.
func TestAClockThatIsAheadAsksAboutNoSlotThatHasNotBegun(t *testing.T) {
	n := newChainNetwork(t, 4)
	n.runTo(firstSlot, 5*time.Second)
	n.members[1].offset = slotsPerEpoch * chain.SlotLength
	n.intercept = func(m *member, action engine.Action) bool {
		if fetch, ok := action.(engine.Fetch); ok && n.now.Before(chain.Start(fetch.Query.Slot)) {
			t.Errorf("operator %d asked about slot %d too early", m.Self, fetch.Query.Slot)
		}
		return false
	}
	n.expectLanded("xxxx")
}

// The late member's node gets each block after the wait's end, so the member has no standing data.
// The others' votes are held until that node answers. They must count before the member casts its own.
func TestALateMemberFollowsTheVotesThatCameBeforeItsNodeAnswered(t *testing.T) {
	n := newChainNetwork(t, 4)
	n.kill(1)
	n.members[2].blockLag = afterWait
	n.expectHeads(slotsPerEpoch+1, 0)
	if n.highestRound != 1 {
		t.Errorf("the members reached round %d, want a decision in the first", n.highestRound)
	}
}
