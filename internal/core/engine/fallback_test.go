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
)

func TestNoNodeIsSoLateThatALiarGetsAnOldTargetSigned(t *testing.T) {
	for late := 700 * time.Millisecond; late <= 2100*time.Millisecond; late += 200 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) {
			n := followASkippedLeader(t, late)
			if _, landed := n.landed[firstSlot+slotsPerEpoch]; late < 1500*time.Millisecond && !landed {
				t.Error("the duty was missed")
			}
		})
	}
}

// Two honest nodes have the block of an epoch's first slot, and one of them is late. The third lacks it.
// All have the payload of the block before. The liar votes for that block without its payload, and proposes it.
func TestALiarCannotDenyAPayloadThatEveryHonestNodeHas(t *testing.T) {
	const s = firstSlot + slotsPerEpoch
	g := newGloasNetwork(t, 4, firstSlot-slotsPerEpoch)
	for _, m := range g.members {
		m.answer = func(a duty.Attestation) duty.Attestation {
			a.Head = blockOf(m.announced)
			a.Target.Root = blockOf(min(m.announced, chain.FirstSlot(a.Target.Epoch)))
			if m.announced < a.Slot {
				a.Index = 1
			}
			return a
		}
	}
	g.runTo(s, -step)
	for id := range g.members {
		g.post(id, engine.PayloadStatus{Block: blockOf(s - 1), Present: true})
	}
	g.members[g.leader(s, 4)].headless = true
	g.answerLate(g.members[g.leader(s, 2)], s, g.chain.Hasten(g.attestationWait, s)+2*time.Second)
	denial := staleVote(s)
	denial.Head, denial.Target.Root = blockOf(s-1), blockOf(s-1)
	g.members[g.leader(s, 3)].answer = func(duty.Attestation) duty.Attestation { return denial }
	g.liesAs(g.leader(s, 3), func(_ cluster.OperatorID, m *wire.Consensus) bool {
		if m.Type == qbft.Propose {
			m.Value = denial.Bytes()
		}
		return true
	})
	g.runTo(s+1, -step)
	if vote, landed := g.votes[s]; !landed || vote == denial {
		t.Errorf("landed: %v, with the head %.10s and the index %d", landed, vote.Head, vote.Index)
	}
}

const lies = -1 // in place of how many blocks a member's node is behind

// The leaders come in the worst orders: those whose nodes are too far behind to find the fallback, and the liars.
func TestTheFallbackIsFoundBehindLeadersThatLagOrLie(t *testing.T) {
	for _, behind := range [][]int{
		{2, 2, lies, lies, 0, 0, 1}, {lies, lies, 2, 2, 0, 1, 0}, {2, lies, 2, lies, 1, 0, 0}, {2, 3, lies, 1}, {3, lies, 2, 1},
		{3, lies, 1, 3, lies, 2, 1},
	} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) { leadInTurn(t, behind, 0) })
	}
}

func TestTheFallbackIsFoundBehindLeadersThatLagOrLieOnFarLinks(t *testing.T) {
	leadInTurn(t, []int{2, lies, 1, 0}, farHop)
}

func TestEveryHonestLeaderLandsTheFallbackOnFarLinks(t *testing.T) {
	for why, behind := range map[string][]int{
		"the leader is advised":                    {2, lies, 1, 2, 0, 0, lies},
		"a member waits to follow the others":      {1, lies, 0, 2},
		"the last leader leaves time for that hop": {lies, lies, 0, 2, 0, 1, 2},
	} {
		t.Run(why, func(t *testing.T) { leadInTurn(t, behind, farHop) })
	}
}

func TestAMemberThatWaitsToFollowTheFallbackGetsTheTimerOfTheVotes(t *testing.T) {
	leadInTurn(t, []int{1, lies, 0, 2}, 160*time.Millisecond)
}

// The first leader is honest. Its share has no room for a hop in which the members behind the fallback follow the others.
func TestTheFallbackIsFoundBeforeTwoLiarsOnFarLinks(t *testing.T) {
	leadInTurn(t, []int{0, lies, lies, 0, 1, 2, 2}, farHop)
}

func TestTheFallbackIsFoundBehindTwoLiarsWithRoundTripsOf400ms(t *testing.T) {
	known.Bug(t, "M39", "the duty was missed")
	leadInTurn(t, []int{lies, lies, 0, 2, 0, 1, 2}, 200*time.Millisecond)
}

// leadInTurn runs an epoch's first slot, with the members in the order in which they lead.
// The liars echo each member's first vote, and fall silent.
func leadInTurn(t *testing.T, behind []int, hop time.Duration) {
	const s = firstSlot + slotsPerEpoch
	n := newChainNetwork(t, len(behind))
	inTurn := func(k int) *member { return n.members[n.leader(s, 2+qbft.Round(k))] }
	for short := 3; short > 0; short-- {
		n.runTo(s-duty.Slot(short)+1, -step)
		for k := range behind {
			inTurn(k).headless = behind[k] >= short
		}
	}
	liars := map[cluster.OperatorID]bool{}
	for k := range behind {
		inTurn(k).lag = hop
		if behind[k] == lies {
			liars[inTurn(k).Self] = true
			n.kill(inTurn(k).Self)
		}
	}
	at := chain.Start(s).Add(n.attestationWait + 2*step + hop)
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if m, ok := f.(*wire.Consensus); ok && liars[to] && m.Instance.Slot == s && m.Type == qbft.Prepare && m.Round == 1 {
			echo := engine.Received{From: to, Frame: wire.Encode(at, m)}
			n.delayed[at] = append(n.delayed[at], func() { n.post(from, echo) })
		}
		return f
	}
	n.runTo(s+1, -step)
	if _, landed := n.landed[s]; !landed {
		t.Error("the duty was missed")
	}
}
