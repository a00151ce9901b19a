package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// In an epoch's first slot, two honest nodes have the block and one lacks it. One of the two answers late, and so its
// member loses its turn to lead the second round. The liar leads the third, and proposes the last block but one.
func TestALiarThatFollowsASkippedLeaderGetsNoOldTargetSigned(t *testing.T) {
	for late := 100 * time.Millisecond; late <= 600*time.Millisecond; late += 100 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) { followASkippedLeader(t, late) })
	}
}

func TestALiarGetsNoOldTargetSignedBesideANodeThatIsASecondLate(t *testing.T) {
	followASkippedLeader(t, time.Second)
}

func followASkippedLeader(t *testing.T, late time.Duration) *network {
	const s = firstSlot + slotsPerEpoch
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	for _, m := range n.members {
		m.lag = step
		m.blockLag = n.attestationWait - 2*step
	}
	n.members[n.leader(s, 4)].headless = true
	n.answerLate(n.members[n.leader(s, 2)], s, n.attestationWait+late)
	stale := staleVote(s)
	n.liesAs(n.leader(s, 3), func(_ cluster.OperatorID, m *wire.Consensus) bool {
		if m.Type == qbft.Propose {
			m.Value = stale.Bytes()
		}
		return true
	})
	n.members[n.leader(s, 3)].answer = func(duty.Attestation) duty.Attestation { return stale }
	n.runTo(s+1, -step)
	if got := n.votes[s].Target.Root; got != blockOf(s) && got != blockOf(s-1) {
		t.Errorf("the target %.10s landed, which no honest node names", got)
	}
	return n
}

// In an epoch's first slot, f members are dead, and the others' nodes are up to two blocks short of the slot's.
// Each member leads the second round once.
func TestThreeHeadsBesideDeadMembersAreSettledOnFarLinks(t *testing.T) {
	tier.Slow(t)
	const s = firstSlot + slotsPerEpoch
	for _, behind := range [][]duty.Slot{{0, 1, 2}, {0, 0, 1, 1, 2}, {0, 0, 1, 2, 2}} {
		size := len(behind) + len(behind)/2
		for turn := range qbft.Round(size) {
			t.Run(fmt.Sprint(behind, " from ", turn), func(t *testing.T) {
				t.Parallel()
				n := newChainNetwork(t, size)
				inTurn := func(k int) *member { return n.members[n.leader(s, 2+turn+qbft.Round(k))] }
				for short := duty.Slot(2); short > 0; short-- {
					n.runTo(s-short+1, -step)
					for k := range behind {
						inTurn(k).headless = behind[k] >= short
					}
				}
				for _, m := range n.members {
					m.lag = farHop
				}
				for k := len(behind); k < size; k++ {
					n.kill(inTurn(k).Self)
				}
				n.runTo(s+1, -step)
				if _, landed := n.landed[s]; !landed {
					t.Error("the duty was missed")
				}
			})
		}
	}
}

// One member is dead, and the others have three heads. The leader that alone has the slot's block must not insist on it.
func TestALeaderWithTheSlotsBlockProposesASyncMessageThatTheOthersHave(t *testing.T) {
	const s = firstSlot + 2
	b := newBusyNetwork(t, 0)
	voters := agreement.Voters(b.keys.Cluster, wire.Instance{Committee: b.committee().ID, Slot: s, Kind: duty.KindSyncMessage})
	leader := func(r qbft.Round) *member { return b.members[b.committee().Members[voters.Leader(r)]] }
	leader(3).blockLag = chain.SlotLength
	leader(4).blockLag = 2 * chain.SlotLength
	b.kill(leader(5).Self)
	b.intercept = func(m *member, action engine.Action) bool {
		fetch, ok := action.(engine.Fetch)
		if !ok || fetch.Query.Kind != duty.KindSyncMessage {
			return b.serve(m, action)
		}
		head := duty.SyncMessage{Slot: fetch.Query.Slot, Head: blockOf(m.announced)}
		b.post(m.Self, engine.Fetched{Query: fetch.Query, Value: head})
		return true
	}
	var decidedIn qbft.Round
	b.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		m, ok := f.(*wire.Consensus)
		if ok && m.Instance.Kind == duty.KindSyncMessage && m.Instance.Slot == s && m.Type == qbft.Propose && m.Round == 2 {
			if value, _ := duty.ParseValue(duty.KindSyncMessage, m.Value); value.(duty.SyncMessage).Head == blockOf(s) {
				t.Error("the leader has proposed the block that it alone has")
			}
		}
		if ok && m.Instance.Kind == duty.KindSyncMessage && m.Instance.Slot == s && m.Type == qbft.Commit {
			decidedIn = m.Round
		}
		return f
	}
	b.expectDone(duty.KindSyncMessage, s, 1, 4, 8)
	if decidedIn != 2 {
		t.Errorf("it was decided in round %d, want 2", decidedIn)
	}
}

// The honest nodes have three heads. The liar shows each member a first vote like that member's own, and then is silent.
// It does so at once, or as a later round begins.
func TestALiarThatEchoesEachFirstVoteDoesNotBlockTheFallback(t *testing.T) {
	const s = firstSlot + slotsPerEpoch
	for turn := range qbft.Round(4) {
		for _, after := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond} {
			t.Run(fmt.Sprint("from ", turn, " after ", after), func(t *testing.T) {
				t.Parallel()
				n := newChainNetwork(t, 4)
				inTurn := func(k duty.Slot) *member { return n.members[n.leader(s, 2+turn+qbft.Round(k))] }
				for short := duty.Slot(2); short > 0; short-- {
					n.runTo(s-short+1, -step)
					inTurn(short).headless = true
				}
				liar := inTurn(3).Self
				n.kill(liar)
				at := chain.Start(s).Add(n.attestationWait + 2*step + after)
				n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
					if m, ok := f.(*wire.Consensus); ok && to == liar && m.Instance.Slot == s && m.Type == qbft.Prepare && m.Round == 1 {
						echo := engine.Received{From: liar, Frame: wire.Encode(at, m)}
						n.delayed[at] = append(n.delayed[at], func() { n.post(from, echo) })
					}
					return f
				}
				n.runTo(s+1, -step)
				if _, landed := n.landed[s]; !landed {
					t.Error("the duty was missed")
				}
			})
		}
	}
}

// The node that lacks the block is late, and its member loses its turn. The others have heard f+1 first votes from the start.
// The liar waits for the late member's report, and leaves another out.
func TestALiarThatWaitsForASkippedLeadersReportGetsNoOldTargetSigned(t *testing.T) {
	const s = firstSlot + slotsPerEpoch
	for late := 100 * time.Millisecond; late <= 1200*time.Millisecond; late += 100 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) {
			n := newChainNetwork(t, 4)
			n.runTo(s, -step)
			for _, m := range n.members {
				m.lag = step
				m.blockLag = n.attestationWait - 2*step
			}
			slow, liar, leftOut := n.leader(s, 2), n.leader(s, 3), n.leader(s, 4)
			n.members[slow].headless = true
			n.members[liar].blockLag = 0
			n.answerLate(n.members[slow], s, n.attestationWait+late)
			stale := staleVote(s)
			n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
				m, ok := f.(*wire.Consensus)
				switch {
				case ok && from == leftOut && to == liar && len(m.Reports) > 0:
					return nil
				case ok && from == liar && m.Type == qbft.Propose:
					m.Value = stale.Bytes()
				}
				return f
			}
			n.members[liar].answer = func(duty.Attestation) duty.Attestation { return stale }
			n.runTo(s+1, -step)
			if got := n.votes[s].Target.Root; got != blockOf(s) && got != blockOf(s-1) {
				t.Errorf("the target %.10s landed, which no honest node names", got)
			}
		})
	}
}

// staleVote is a vote in an epoch's first slot for the last block but one.
func staleVote(s duty.Slot) duty.Attestation {
	epoch := chain.EpochOf(s)
	return duty.Attestation{
		Slot: s, Head: blockOf(s - 2),
		Source: duty.Checkpoint{Epoch: epoch - 1}, Target: duty.Checkpoint{Epoch: epoch, Root: blockOf(s - 2)},
	}
}
