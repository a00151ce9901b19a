package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// trail is a committee of four whose nodes build large blocks of their own in 100 ms, in proposalSlot and in laterSlot.
// All that the first leader sends of its envelope takes delay, and it publishes nothing itself.
type trail struct {
	*gloasNetwork
	leaders []cluster.OperatorID
	voted   time.Duration // when another member first voted for a block, or 0
}

func newTrail(t *testing.T, delay time.Duration) *trail {
	g := &trail{gloasNetwork: newGloasNetwork(t, 4, firstSlot)}
	d := duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot}
	voters := agreement.Voters(g.keys.Cluster, wire.InstanceOf(g.committee(), d))
	for r := range qbft.Round(4) {
		g.leaders = append(g.leaders, g.committee().Members[voters.Leader(r+1)])
	}
	later := func(after time.Duration, to cluster.OperatorID, event engine.Event) bool {
		at := g.now.Add(after)
		g.delayed[at] = append(g.delayed[at], func() { g.post(to, event) })
		return true
	}
	g.intercept = func(m *member, action engine.Action) bool {
		switch a := action.(type) {
		case engine.Fetch:
			if a.Query.Kind == duty.KindProposal {
				block := offeredBlock(g.gloasNetwork, a.Query, m.Self, duty.Offer{SelfBuilt: true})
				return later(100*time.Millisecond, m.Self, engine.Fetched{Query: a.Query, Value: block})
			}
		case engine.Submit:
			if m.Self == g.leaders[0] {
				return true
			}
		case engine.Send:
			frame, _, _ := wire.Decode(a.Frame)
			if piece, ok := frame.(*wire.Piece); ok && m.Self == g.leaders[0] && piece.Index == 3 {
				return later(delay, a.To, engine.Received{From: m.Self, Frame: a.Frame})
			}
			vote, ok := frame.(*wire.Consensus)
			if ok && vote.Instance.Kind == d.Kind && vote.Type == qbft.Prepare && m.Self != g.leaders[0] && g.voted == 0 {
				g.voted = g.now.Sub(chain.Start(d.Slot))
			}
		}
		return g.serve(m, action)
	}
	for _, id := range g.committee().Members {
		g.members[id].headless = true
		g.post(id, engine.Duties{Kind: d.Kind, Epoch: chain.EpochOf(d.Slot), Duties: []duty.Duty{d, {Kind: d.Kind, Slot: laterSlot}}})
	}
	return g
}

// block runs through a slot, and returns its first submission of a block, with the builder.
func (g *trail) block(s duty.Slot) (submission, cluster.OperatorID) {
	g.t.Helper()
	g.runTo(s, 7*time.Second)
	blocks := g.submissionsOf(duty.KindProposal, s)
	if len(blocks) == 0 {
		g.t.Fatalf("slot %d has no block", s)
	}
	return blocks[0], cluster.OperatorID(blocks[0].Value.(*duty.BidBlock).Spec().Body.Graffiti[0])
}

func TestOnlyThePartialsWaitForAnEnvelope(t *testing.T) {
	const delay = time.Second
	g := newTrail(t, delay)
	block, builder := g.block(proposalSlot)
	if g.voted > delay/2 || block.into < delay || builder != g.leaders[0] || len(g.submissionsOf(duty.KindEnvelope, proposalSlot)) == 0 {
		t.Errorf("the first vote came after %v, and operator %d's block after %v, with %d envelopes; the leaders are %v",
			g.voted, builder, block.into, len(g.submissionsOf(duty.KindEnvelope, proposalSlot)), g.leaders)
	}
}

func TestALeaderThatKeepsItsEnvelopeBackCostsNoBlockAndIsPassedOver(t *testing.T) {
	g := newTrail(t, time.Hour)
	block, builder := g.block(proposalSlot)
	if block.into > 2*time.Second || builder != g.leaders[0] {
		t.Fatalf("operator %d's block came after %v; the leaders are %v", builder, block.into, g.leaders)
	}
	for _, id := range g.leaders {
		g.post(id, engine.Head{Slot: proposalSlot, Root: block.Message.Root()})
	}
	if _, builder := g.block(laterSlot); builder == g.leaders[0] {
		t.Error("its next block was signed too")
	}
}

func TestALeaderWhosePayloadOurNodeHasIsNotBlamed(t *testing.T) {
	g := newTrail(t, time.Hour)
	block, _ := g.block(proposalSlot)
	for _, id := range g.leaders {
		g.post(id, engine.Head{Slot: proposalSlot, Root: block.Message.Root()})
		g.post(id, engine.PayloadStatus{Block: block.Message.Root(), Present: true})
	}
	if _, builder := g.block(laterSlot); builder != g.leaders[0] {
		t.Errorf("operator %d's block was signed; the leaders are %v", builder, g.leaders)
	}
}

func TestAFalseEnvelopeThatTrailsIsNotPublished(t *testing.T) {
	g := newTrail(t, time.Second)
	g.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if piece, ok := f.(*wire.Piece); ok && from == g.leaders[0] && piece.Index == 5 {
			piece.Bytes = slices.Repeat([]byte{1}, len(piece.Bytes))
		}
		return f
	}
	if g.block(proposalSlot); len(g.submissionsOf(duty.KindEnvelope, proposalSlot)) > 0 {
		t.Error("an envelope was published")
	}
}

func TestBesideAnEarlierReleaseAndADeadMemberVotesWaitForTheWholeBody(t *testing.T) {
	const delay = 700 * time.Millisecond
	g := newTrail(t, delay)
	g.earlier = g.leaders[1]
	g.kill(g.leaders[3])
	if g.block(proposalSlot); g.voted < delay {
		t.Errorf("the first vote came after %v", g.voted)
	}
}
