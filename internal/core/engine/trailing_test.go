package engine_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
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

// forge has the first leader propose a block whose envelope is another block's, and send nothing else for that slot's block.
// The warned have its whole body before the proposal, and the others half a second later. Only the bound get its Prepare.
func (g *trail) forge(warned, bound []cluster.OperatorID) {
	liar, honest := g.leaders[0], g.intercept
	id := wire.InstanceOf(g.committee(), duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot})
	send := func(after time.Duration, to cluster.OperatorID, f wire.Frame) {
		at := g.now.Add(after)
		g.delayed[at] = append(g.delayed[at], func() { g.post(to, engine.Received{From: liar, Frame: wire.Encode(at, f)}) })
	}
	g.intercept = func(m *member, action engine.Action) bool {
		if a, sends := action.(engine.Send); sends && m.Self == liar {
			frame, _, _ := wire.Decode(a.Frame)
			if f, ok := frame.(wire.TaskFrame); ok && f.About() == id {
				return true
			}
		}
		a, fetches := action.(engine.Fetch)
		if !fetches || m.Self != liar || a.Query.Kind != id.Kind || a.Query.Slot != id.Slot {
			return honest(m, action)
		}
		block := offeredBlock(g.gloasNetwork, a.Query, liar, duty.Offer{SelfBuilt: true})
		body, root := slices.Clone(block.Bytes()), block.Message().Root()
		body[bytes.Index(body, root[:])]++
		forged, err := duty.ParseBody(id.Kind, body)
		if err != nil {
			g.t.Fatal(err)
		}
		outline := forged.Outline().Bytes()
		for _, to := range g.leaders[1:] {
			for index, piece := range slices.Collect(slices.Chunk(body, wire.MaxPiece)) {
				wait := 150 * time.Millisecond
				if index > 0 && !slices.Contains(warned, to) {
					wait = 700 * time.Millisecond
				}
				send(wait, to, &wire.Piece{Instance: id, BodySize: uint32(len(body)), Index: uint32(index), Bytes: piece})
			}
			send(200*time.Millisecond, to, &wire.Consensus{Instance: id, Message: qbft.Message{Type: qbft.Propose, Round: 1, Value: outline}})
			if slices.Contains(bound, to) {
				send(200*time.Millisecond, to, &wire.Consensus{Instance: id, Message: qbft.Message{Type: qbft.Prepare, Round: 1, Digest: qbft.DigestOf(outline)}})
			}
		}
		return true
	}
}

func TestAFalseEnvelopeThatComesBetweenTheVotesCostsNoBlock(t *testing.T) {
	g := newTrail(t, 0)
	g.forge(g.leaders[3:], g.leaders[1:2])
	if block, _ := g.block(proposalSlot); block.into > 2*time.Second || len(g.submissionsOf(duty.KindEnvelope, proposalSlot)) > 0 {
		t.Errorf("the block came after %v, with %d envelopes", block.into, len(g.submissionsOf(duty.KindEnvelope, proposalSlot)))
	}
}

func TestAFalseEnvelopeCostsNoBlockBesideAnEarlierRelease(t *testing.T) {
	known.Bug(t, "M2701", "slot 81 has no block")
	g := newTrail(t, 0)
	g.earlier = g.leaders[3]
	g.forge(g.leaders[3:], g.leaders[1:2])
	g.block(proposalSlot)
}

func TestALeaderWhoseFalseEnvelopeComesFirstGetsNoVoteAndIsPassedOver(t *testing.T) {
	g := newTrail(t, 0)
	g.forge(g.leaders, g.leaders)
	for _, s := range []duty.Slot{proposalSlot, laterSlot} {
		if _, builder := g.block(s); builder == g.leaders[0] {
			t.Errorf("its block of slot %d was signed", s)
		}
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
