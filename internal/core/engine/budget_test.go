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

// farHop is half of the longest round trip between two continents.
const farHop = 140 * time.Millisecond

// splitSlot is the slot that these tests watch. The one before it lets the members measure their round trips.
const splitSlot = firstSlot + 1

// newSplitNetwork is a committee of 7 whose heads are split at the wait's end: 3 healthy members against 2.
// The two members that it returns lead a round and the one after it. The test makes them faulty.
func newSplitNetwork(t *testing.T, hop time.Duration, round qbft.Round) (*network, [2]*member) {
	n := newNetwork(t, 7)
	for _, m := range n.members {
		m.lag = hop
	}
	n.runTo(splitSlot, -step)
	for k := range qbft.Round(7) {
		m := n.members[n.leader(splitSlot, round+k)]
		m.headless = true
		m.seeHead(byte(k % 2))
	}
	return n, [2]*member{n.members[n.leader(splitSlot, round)], n.members[n.leader(splitSlot, round+1)]}
}

// tamperWith passes some members' messages of consensus through lie, and drops their partials.
func (n *network) tamperWith(liars [2]*member, lie func(from, to cluster.OperatorID, m *wire.Consensus) (sent bool)) {
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if from != liars[0].Self && from != liars[1].Self {
			return f
		}
		if m, ok := f.(*wire.Consensus); ok && lie(from, to, m) {
			return f
		}
		return nil
	}
}

// afterTheWait runs the split slot, and returns how long after the wait's end its duty landed.
func (n *network) afterTheWait() time.Duration {
	n.t.Helper()
	n.runTo(splitSlot+1, -step)
	into, landed := n.landed[splitSlot]
	if !landed {
		n.t.Fatal("the duty was missed")
	}
	return into - n.attestationWait
}

// The first votes, the round change, the proposal, the Prepares, the Commits and the partials make six hops.
func TestLeadersThatCastNoFirstVoteCostNoRound(t *testing.T) {
	faults := map[string]func(from, to cluster.OperatorID, m *wire.Consensus) bool{
		"dead": func(_, _ cluster.OperatorID, _ *wire.Consensus) bool { return false },
		"garbage": func(_, _ cluster.OperatorID, m *wire.Consensus) bool {
			m.Message = qbft.Message{Type: qbft.Commit, Round: 1}
			return true
		},
		"caught": func(_, _ cluster.OperatorID, m *wire.Consensus) bool {
			m.Digest[0]++ // the vote no longer fits its value
			return m.Round == 1
		},
	}
	for name, lie := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, liars := newSplitNetwork(t, farHop, 2)
			n.tamperWith(liars, lie)
			if took, limit := n.afterTheWait(), 6*farHop+2*grace+2*step; took > limit {
				t.Errorf("the duty landed %v after the wait, want at most %v", took, limit)
			}
		})
	}
}

func TestOnNearLinksASplitBesideDeadMembersEndsAfterARoundTrip(t *testing.T) {
	const hop = 10 * time.Millisecond
	n, dead := newSplitNetwork(t, hop, 4)
	n.kill(dead[0].Self)
	n.kill(dead[1].Self)
	if took, limit := n.afterTheWait(), 7*hop+grace; took > limit {
		t.Errorf("the duty landed %v after the wait, want at most %v", took, limit)
	}
}

// With these links the worst case cannot fit, but an honest leader's round must.
func TestOnSlowLinksTheRoundsAreAsLongAsTheyNeed(t *testing.T) {
	const hop = 300 * time.Millisecond
	n, dead := newSplitNetwork(t, hop, 4)
	n.kill(dead[0].Self)
	n.kill(dead[1].Self)
	if took, limit := n.afterTheWait(), 6*hop+grace; took > limit {
		t.Errorf("the duty landed %v after the wait, want at most %v", took, limit)
	}
}

func TestALeaderThatProposesAnInvalidValueIsLeftAtOnce(t *testing.T) {
	const hop = 10 * time.Millisecond
	n, liars := newSplitNetwork(t, hop, 2)
	n.tamperWith(liars, func(_, _ cluster.OperatorID, m *wire.Consensus) bool {
		if m.Type == qbft.Propose {
			m.Value = duty.Attestation{Slot: splitSlot + 1}.Bytes()
		}
		return true
	})
	if took, limit := n.afterTheWait(), 10*hop+grace; took > limit {
		t.Errorf("the duty landed %v after the wait, want at most %v", took, limit)
	}
}

// proposeLate has liars cast first votes, so that they keep their turns, and claim to be next door.
// As leaders they send their proposals with a delay, and to all members but one.
func (n *network) proposeLate(liars [2]*member, delay time.Duration, leftOut cluster.OperatorID) {
	n.tamperWith(liars, func(from, to cluster.OperatorID, m *wire.Consensus) bool {
		for place := range m.Delays {
			m.Delays[place] = -wire.DelayOf(n.now, n.now.Add(n.members[from].lag))
		}
		if m.Type == qbft.Propose && to != leftOut {
			late := engine.Received{From: from, Frame: wire.Encode(n.now, m)}
			at := n.now.Add(delay)
			n.delayed[at] = append(n.delayed[at], func() { n.post(to, late) })
		}
		return m.Round == 1 && m.Type == qbft.Prepare
	})
}

// The liars try every moment of their rounds. They lead first, or just after an honest leader.
// That leader's round must then not be lost.
func TestTwoLyingLeadersOfSevenCannotUseUpTheSlotOnFarLinks(t *testing.T) {
	for _, round := range []qbft.Round{2, 3} {
		for delay := farHop; delay <= 3*farHop; delay += 7 * step {
			t.Run(fmt.Sprint("from round ", round, " after ", delay), func(t *testing.T) {
				t.Parallel()
				n, liars := newSplitNetwork(t, farHop, round)
				n.proposeLate(liars, delay, n.leader(splitSlot, round+2))
				n.afterTheWait()
			})
		}
	}
}

// With the liars, a quorum is near. Without them, it takes a member that is far.
func TestNearLiarsCannotUseUpTheTimeThatAFarMemberNeeds(t *testing.T) {
	for delay := time.Duration(0); delay <= 600*time.Millisecond; delay += 4 * step {
		t.Run(delay.String(), func(t *testing.T) {
			n, liars := newSplitNetwork(t, step, 2)
			far := n.members[n.leader(splitSlot, 4)]
			far.lag = farHop
			n.proposeLate(liars, delay, far.Self)
			n.afterTheWait()
		})
	}
}

// expectNoLostRound runs the split slot, whose second round has an honest leader. That round must settle the duty.
func (n *network) expectNoLostRound() {
	n.t.Helper()
	if took, limit := n.afterTheWait(), 6*farHop+2*grace+2*step; took > limit {
		n.t.Errorf("the duty landed %v after the wait, want at most %v", took, limit)
	}
}

// The leader and one other healthy member have the block. The liars vote for it towards the leader, and never report.
// With the liars a quorum is near the leader, but its round needs the far members.
func TestALeaderDoesNotLoseItsRoundByWaitingForTheReportsOfLiars(t *testing.T) {
	t.Parallel()
	for _, liarsSign := range []bool{false, true} {
		n := newChainNetwork(t, 7)
		inTurn := func(k qbft.Round) *member { return n.members[n.leader(splitSlot, 2+k)] }
		for k, lag := range []time.Duration{farHop, step, step, step, step, farHop, farHop} {
			inTurn(qbft.Round(k)).lag = lag
		}
		n.runTo(splitSlot, -step)
		for k := qbft.Round(4); k < 7; k++ {
			inTurn(k).headless = true
		}
		n.tamperWith([2]*member{inTurn(1), inTurn(2)}, func(_, to cluster.OperatorID, m *wire.Consensus) bool {
			if !liarsSign { // or the leader would have a proof, and no need to wait
				m.Marked, m.Sightings = false, nil
			}
			return m.Round == 1 && m.Type == qbft.Prepare && to == inTurn(0).Self
		})
		n.expectNoLostRound()
	}
}

// The liars show their first votes to two members only, and those two commit.
func TestMembersThatCommitInASplitFirstRoundLeaveItWithTheOthers(t *testing.T) {
	t.Parallel()
	n, liars := newSplitNetwork(t, farHop, 3)
	liars[1].seeHead(0)
	misled := []cluster.OperatorID{n.leader(splitSlot, 5), n.leader(splitSlot, 7)}
	n.tamperWith(liars, func(_, to cluster.OperatorID, m *wire.Consensus) bool {
		return m.Round == 1 && m.Type == qbft.Prepare && slices.Contains(misled, to)
	})
	n.expectNoLostRound()
}

// The liars show their first votes to the three members that agree with them, and their Commits to one of those.
func TestAMemberThatDecidesAloneLeavesASplitFirstRoundWithTheOthers(t *testing.T) {
	t.Parallel()
	n, liars := newSplitNetwork(t, farHop, 3)
	liars[1].seeHead(0)
	misled := []cluster.OperatorID{n.leader(splitSlot, 5), n.leader(splitSlot, 7), n.leader(splitSlot, 2)}
	for _, m := range []*member{liars[0], liars[1], n.members[misled[1]], n.members[misled[2]]} {
		m.lag = step // so that the one member decides before its timer expires
	}
	n.tamperWith(liars, func(_, to cluster.OperatorID, m *wire.Consensus) bool {
		getsVotes := slices.Contains(misled, to) || to == liars[0].Self || to == liars[1].Self
		return m.Round == 1 && (m.Type == qbft.Prepare && getsVotes || to == misled[0])
	})
	// The leader is near, which saves a hop.
	if took, limit := n.afterTheWait(), 5*farHop+2*grace+2*step; took > limit {
		t.Errorf("the duty landed %v after the wait, want at most %v", took, limit)
	}
}
