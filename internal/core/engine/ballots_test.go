package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// overlapping returns six operators whose validators all attest in one slot. Members 1 and 2 sit in each committee.
func overlapping(t *testing.T, s duty.Slot) *network {
	n := newNetworkOf(t, 6, [][]uint32{{1, 2, 3, 4}, {1, 2, 5, 6}, {1, 2, 3, 5}}).withChain()
	update := engine.Duties{Kind: duty.KindAttestation, Epoch: chain.EpochOf(s)}
	for v := range duty.ValidatorIndex(3) {
		update.Duties = append(update.Duties, duty.Duty{Kind: update.Kind, Slot: s, Validator: v})
	}
	for id := range n.members {
		n.post(id, update)
	}
	n.runTo(s, -step)
	return n
}

func (n *network) instances() (sum uint64) {
	for _, m := range n.members {
		sum += m.State().Counters.Instances
	}
	return sum
}

func TestAPeerGetsOneFrameForTheVotesOfAllCommitteesAndNoneNeedsAnInstance(t *testing.T) {
	t.Parallel()
	const s = firstSlot + slotsPerEpoch + 2
	n := overlapping(t, s)
	before, frames, votes := n.instances(), 0, 0
	n.watch = func(from, to cluster.OperatorID, f wire.Frame) {
		if _, plain := f.(*wire.Consensus); plain {
			t.Errorf("member %d sent %+v", from, f)
		} else if shared, ok := f.(*wire.Votes); ok && from == 1 && to == 2 {
			if frames, votes = frames+1, votes+len(shared.Votes); frames == 1 && votes != 3 {
				t.Errorf("the first frame has %d sightings", votes)
			}
		}
	}
	n.runTo(s+1, -step)
	if frames > 3 || votes != 6 || n.instances() != before {
		t.Errorf("%d frames had %d votes, with %d instances", frames, votes, n.instances()-before)
	}
	n.expectSigned(map[duty.ValidatorIndex]duty.Root{0: blockOf(s), 1: blockOf(s), 2: blockOf(s)}, s)
}

func TestAMemberOfV031GetsAFrameForEachVoteAndCountsInTheQuorum(t *testing.T) {
	t.Parallel()
	const s = firstSlot + slotsPerEpoch + 2
	n := overlapping(t, s)
	n.earlier = 2
	n.kill(4)
	n.kill(6)
	n.watch = func(from, to cluster.OperatorID, f wire.Frame) {
		if _, shared := f.(*wire.Votes); shared && to == n.earlier {
			t.Errorf("member %d sent it the shared frame", from)
		}
	}
	n.runTo(s, step)
	n.expectSigned(map[duty.ValidatorIndex]duty.Root{0: blockOf(s), 1: blockOf(s), 2: blockOf(s)}, s)
}

// Only members 1 and 3 have the block, so the second committee has no proof of it. Its member 6 is dead.
func TestAMemberMarksInOneCommitteeAndVotesForTheOlderHeadInAnother(t *testing.T) {
	t.Parallel()
	const s = firstSlot + slotsPerEpoch + 2
	n := overlapping(t, s)
	n.kill(6)
	for id, m := range n.members {
		m.headless = id != 1 && id != 3
	}
	n.runTo(s+1, -step)
	n.expectSigned(map[duty.ValidatorIndex]duty.Root{0: blockOf(s), 1: blockOf(s - 1), 2: blockOf(s)}, s)
}

// Member 3 hears no first vote at all, so only its round changes can tell it what the others' ballots have decided.
func TestMembersThatHaveDecidedOnTheirBallotsTellALaggard(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 2
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	n.tamper = func(_, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if m, votes := f.(*wire.Consensus); votes && to == 3 && m.Type != qbft.Decided {
			return nil
		}
		return f
	}
	n.runTo(s, 4*time.Second-step)
	if !n.members[3].released[s] {
		t.Error("member 3 has not signed")
	}
}

func (n *network) expectSigned(heads map[duty.ValidatorIndex]duty.Root, s duty.Slot) {
	n.t.Helper()
	for v, want := range heads {
		if got := n.heads[turn{s, v}]; got != want {
			n.t.Errorf("validator %d signed the head %v, want %v", v, got, want)
		}
	}
}

type turn struct {
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// In each slot one member is dead, and one node lags. That leaves too few sightings to mark without a check.
func TestANearCommitteeWaitsOnceForSightingsThatDoNotCome(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 2
	n := newChainNetwork(t, 4)
	bare := false
	n.watch = func(_, _ cluster.OperatorID, f wire.Frame) {
		if shared, ok := f.(*wire.Votes); ok {
			bare = bare || shared.Votes[0].Marked && len(shared.Votes[0].Sightings) < 2
		}
	}
	n.runTo(s, -step)
	n.kill(1)
	n.members[2].blockLag = lateBy
	n.runTo(s+3, -step)
	if !bare || n.landed[s-1] != 0 || n.landed[s] != grace || n.landed[s+1] != 0 || n.landed[s+2] != 0 {
		t.Errorf("a mark had no proof: %v; the votes landed after %v", bare, n.landed)
	}
}

// Only the last of the three marks that member 3 gets has a proof. If its sender lies, the others need the mark of 3.
func TestAMemberThatDecidesBeforeItHasCheckedAProofStillMarks(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 2
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	n.members[2].headless, n.members[3].headless = true, true
	var proof []qbft.Sighting
	var last *wire.Consensus
	marked := false
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		m, votes := f.(*wire.Consensus)
		if marked = marked || votes && m.Marked && from == 3; !votes || to != 3 {
			return f
		}
		if m.Marked && from == 2 {
			last, proof = m, m.Sightings
		}
		return nil
	}
	n.runTo(s, 2*grace)
	for _, from := range []cluster.OperatorID{1, 2, 4} {
		votes := &wire.Votes{Slot: s, Kind: duty.KindAttestation, Value: last.Value}
		votes.Votes = []wire.FirstVote{{Committee: last.Instance.Committee, Marked: true}}
		if from == 4 {
			votes.Votes[0].Sightings = proof
		}
		n.post(3, engine.Received{From: from, Frame: wire.Encode(n.now, votes)})
	}
	if n.runTo(s, 4*grace); !marked || !n.members[3].released[s] {
		t.Errorf("member 3 has marked: %v, and signed: %v", marked, n.members[3].released[s])
	}
}
