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
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// In an epoch's first slot, each healthy member's node has the slot's block, or is one or two blocks short of it.
// The f faulty members vote for a fork, and help no later round.
// One member gets its node's answer only after the others have left the first round.
// Whichever healthy member leads first, its round must do.
func TestAnHonestLeaderSettlesAnySplitOfAnEpochsFirstSlot(t *testing.T) {
	tier.Slow(t)
	const s = firstSlot + slotsPerEpoch
	for _, behind := range [][]duty.Slot{{0, 1, 2}, {0, 0, 1}, {0, 0, 1, 1, 0}, {0, 0, 1, 2, 2}} {
		for turn := range behind {
			t.Run(fmt.Sprint(behind, " from ", turn), func(t *testing.T) {
				t.Parallel()
				f := len(behind) / 2
				n := newChainNetwork(t, 3*f+1)
				n.runTo(s-2, -step)
				inTurn := func(k int) *member {
					first := int(n.leader(s, 2)) - 1
					return n.members[cluster.OperatorID((first+k)%(3*f+1)+1)]
				}
				// A node that is short of blocks falls silent after the last one that it has.
				for short := duty.Slot(2); short > 0; short-- {
					n.runTo(s-short+1, -step)
					for k := range behind {
						if behind[(k+turn)%len(behind)] == short {
							inTurn(k).headless = true
						}
					}
				}
				onFork := map[cluster.OperatorID]bool{}
				for k := range f {
					onFork[inTurn(len(behind)+k).Self] = true
					inTurn(len(behind)+k).see(s, duty.Root{0xf1, byte(k)}, forkedTarget)
				}
				n.tamper = func(from, _ cluster.OperatorID, frame wire.Frame) wire.Frame {
					m, ok := frame.(*wire.Consensus)
					if ok && m.Round > 1 && m.Type != qbft.RoundChange && onFork[from] {
						return nil
					}
					return frame
				}
				n.answerLate(inTurn(len(behind)-1), s, n.attestationWait+5*step)
				n.runTo(s+1, -step)
				if into, landed := n.landed[s]; !landed || into > n.attestationWait+200*time.Millisecond {
					t.Errorf("landed: %v, after %v; want that before any round's timer", landed, into)
				}
				holders := len(slices.DeleteFunc(slices.Clone(behind), func(short duty.Slot) bool { return short > 0 }))
				if head := n.votes[s].Head; holders > f && head != blockOf(s) {
					t.Errorf("%d members have the block, but the head %v landed", holders, head)
				}
			})
		}
	}
}

// answerLate has a member's node give its attestation data no sooner than a moment into a slot.
func (n *network) answerLate(slow *member, s duty.Slot, into time.Duration) {
	at := chain.Start(s).Add(into)
	n.intercept = func(m *member, action engine.Action) bool {
		fetch, fetches := action.(engine.Fetch)
		if !fetches || m != slow || !n.now.Before(at) {
			return false
		}
		data, err := m.process.Fetch(n.t.Context(), fetch.Query)
		answer := engine.Fetched{Query: fetch.Query, Value: data, Err: err}
		n.delayed[at] = append(n.delayed[at], func() { n.post(m.Self, answer) })
		return true
	}
}

// The last member opens the duty when the others have left the first round. Only its vote can prove the payload.
func TestAMemberThatOpensLateStillVotesOnThePayload(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 1
	g := newGloasNetwork(t, 4, firstSlot)
	g.members[4].setClocks(-100 * time.Millisecond)
	g.attestPayload(s, []sight{payloadOnly, blockOnly, payloadAndBlobs, payloadAndBlobs})
	for _, landed := range g.submissionsOf(duty.KindPayloadAttestation, s) {
		if landed.Message != payloadAndBlobs.vote(s) {
			t.Errorf("%+v landed, though f+1 members have the payload and its blobs", landed.Message)
		}
	}
}

// The last member's node answers when the blobs are due, and the others have voted. Only its vote can prove the payload.
func TestAMemberWhoseNodeAnswersLateStillVotesOnThePayload(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 1
	g := newGloasNetwork(t, 4, firstSlot)
	answered := g.chain.BlobsDue(s).Add(100 * time.Millisecond)
	g.intercept = func(m *member, action engine.Action) bool {
		fetch, is := action.(engine.Fetch)
		if !is || fetch.Query.Kind != duty.KindPayloadAttestation || m.Self != 4 || !g.now.Before(answered) {
			return g.serve(m, action)
		}
		g.delayed[answered] = append(g.delayed[answered], func() { g.serve(m, action) })
		return true
	}
	g.attestPayload(s, []sight{payloadOnly, blockOnly, payloadAndBlobs, payloadAndBlobs})
	for _, landed := range g.submissionsOf(duty.KindPayloadAttestation, s) {
		if landed.Message != payloadAndBlobs.vote(s) {
			t.Errorf("%+v landed, though f+1 members have the payload and its blobs", landed.Message)
		}
	}
}
