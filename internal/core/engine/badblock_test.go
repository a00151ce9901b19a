package engine_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// largeBidBlock returns a block with a builder's bid, and with the member that built it in the graffiti.
// A spoilt block comes with a payload too, which its outline does not show.
func largeBidBlock(t *testing.T, q duty.Query, by cluster.OperatorID, spoilt bool) *duty.BidBlock {
	bid := &gloas.ExecutionPayloadBid{Slot: phase0.Slot(q.Slot), FeeRecipient: bellatrix.ExecutionAddress(q.FeeRecipient)}
	bid.BlockHash = phase0.Hash32{1}
	long := &gloas.IndexedAttestation{AttestingIndices: make([]uint64, 20_000)}
	contents := &apigloas.BlockContents{
		Block: &gloas.BeaconBlock{Slot: bid.Slot, Body: &gloas.BeaconBlockBody{
			RANDAOReveal:              phase0.BLSSignature(q.RandaoReveal),
			Graffiti:                  [32]byte{byte(by)},
			AttesterSlashings:         []*gloas.AttesterSlashing{{Attestation1: long, Attestation2: long}},
			SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: bid},
		}},
		ExecutionPayloadEnvelope: &gloas.ExecutionPayloadEnvelope{
			Payload:           &gloas.ExecutionPayload{},
			ExecutionRequests: &gloas.ExecutionRequests{},
		},
	}
	block, err := duty.NewBidBlock(contents.Block)
	if spoilt {
		block, err = duty.NewSelfBuiltBlock(contents)
	}
	if err != nil {
		t.Fatal(err)
	}
	return block
}

// The members hear of the duty only at the last call, so a liar can have its outline prepared with a go-ahead.
// It then shows the spoilt block body to all but the second leader.
func TestALeaderIsNotBlamedForABlockThatItHadToProposeAgain(t *testing.T) {
	g := newGloasNetwork(t, 4, firstSlot, duty.PolicyChange{Policy: duty.Policy{Builder: true}})
	first := duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot}
	id := wire.InstanceOf(g.committee(), first)
	voters := agreement.Voters(g.keys.Cluster, id)
	leader := func(r qbft.Round) cluster.OperatorID { return g.committee().Members[voters.Leader(r)] }
	liar := leader(1)

	var spoilt *duty.BidBlock
	g.intercept = func(m *member, action engine.Action) bool {
		fetch, fetches := action.(engine.Fetch)
		if !fetches || fetch.Query.Kind != duty.KindProposal {
			return g.serve(m, action)
		}
		if m.Self == liar && fetch.Query.Slot == first.Slot {
			spoilt = largeBidBlock(t, fetch.Query, liar, true)
		} else {
			g.post(m.Self, engine.Fetched{Query: fetch.Query, Value: largeBidBlock(t, fetch.Query, m.Self, false)})
		}
		return true
	}
	var outline []byte
	proposedAgain := false
	g.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if _, pads := f.(*wire.Padding); pads {
			return nil // members whose own block bodies get through heed no go-ahead
		}
		vote, votes := f.(*wire.Consensus)
		if !votes || vote.Instance != id {
			return f
		}
		if vote.Type == qbft.Commit {
			return nil
		}
		if from == leader(2) && vote.Type == qbft.Propose {
			proposedAgain = bytes.Equal(vote.Value, outline)
		}
		return f
	}
	tell := func(f wire.Frame, rounds ...qbft.Round) {
		for _, r := range rounds {
			g.post(leader(r), engine.Received{From: liar, Frame: wire.Encode(g.now, f)})
		}
		g.drain()
	}
	const lastCall = 2250 * time.Millisecond
	g.runTo(first.Slot, lastCall)
	g.owe(first)
	g.runTo(first.Slot, lastCall+step)
	outline = spoilt.Outline().Bytes()
	tell(&wire.GoAhead{Instance: id, Outline: qbft.DigestOf(outline)}, 2, 3, 4)
	tell(&wire.Consensus{Instance: id, Message: qbft.Message{Type: qbft.Propose, Round: 1, Value: outline}}, 2, 3, 4)
	piece := wire.Piece{Instance: id, BodySize: uint32(len(spoilt.Bytes()))}
	for piece.Bytes = range slices.Chunk(spoilt.Bytes(), wire.MaxPiece) {
		tell(&piece, 3, 4)
		piece.Index++
	}
	g.runTo(first.Slot, 4*time.Second)

	next := duty.Duty{Kind: duty.KindProposal, Slot: first.Slot + 1} // in which the second leader comes first
	g.owe(next)
	g.runTo(next.Slot, 3*time.Second)
	landed := g.submissionsOf(duty.KindProposal, next.Slot)
	if !proposedAgain || len(landed) == 0 {
		t.Fatalf("the second leader has proposed: %v; the next block was submitted %d times", proposedAgain, len(landed))
	}
	if by := cluster.OperatorID(landed[0].Value.(*duty.BidBlock).Spec().Body.Graffiti[0]); by != leader(2) {
		t.Errorf("the next block is operator %d's, so operator %d was passed over", by, leader(2))
	}
}
