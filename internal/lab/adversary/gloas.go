package adversary

import (
	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// This file has what the ordinary lies need in order to attack the duties of Gloas.

// learntFromPartials reports whether the adversary learns a kind's duties and message from an honest member's partials.
func learntFromPartials(k duty.Kind) bool {
	return k == duty.KindProposerPreferences || k == duty.KindBuilderAuth || k == duty.KindEnvelope
}

// learnDuties takes the duties of such a kind from the first partials that name any.
func (p *plot) learnDuties(frame *wire.Partials) {
	if !learntFromPartials(p.id.Kind) || len(p.duties) > 0 {
		return
	}
	for _, signature := range frame.Signatures {
		p.duties = append(p.duties, duty.Duty{Kind: p.id.Kind, Slot: p.id.Slot, Validator: signature.Validator})
	}
}

// story returns the value that the k-th honest member is told in place of v.
// Under Gloas, half of the attestations differ only in what they say of the head's payload.
func (a *adversary) story(p *plot, v *value, k int) *value {
	vote, attests := v.message.(duty.Attestation)
	if !attests || !a.Chain.RulesAt(p.id.Slot).SeparatePayload || a.gangRandom(p.id, "index").IntN(2) == 0 {
		return v.variant(k)
	}
	vote.Index = uint64(k % 2)
	return valueOf(vote)
}

// editPayloadAttestation says something else of the payload or the blobs, or names another block.
// Below zero, it gives the vote a flaw.
func editPayloadAttestation(vote duty.PayloadAttestation, name int) duty.PayloadAttestation {
	if name < 0 {
		vote.Slot += duty.Slot(-name)
		return vote
	}
	flipsBoth := name%4 == 1
	if flipsBoth || name%4 == 2 {
		vote.PayloadPresent = !vote.PayloadPresent
	}
	if flipsBoth || name%4 == 3 {
		vote.BlobsAvailable = !vote.BlobsAvailable
	}
	vote.Block[0] ^= byte(name / 4)
	return vote
}

// rewrap makes a value of a block that was edited. Any envelope is edited to match.
func rewrap(b *duty.BidBlock) (*duty.BidBlock, error) {
	if b.Fork() == duty.Izar {
		return rewrapIzar(b)
	}
	// The fork's name is all that the block's form depends on.
	network := ethspec.Network{SlotsPerEpoch: 1, Forks: []ethspec.Fork{{Name: b.Fork()}}}
	draft := &apigloas.BlockContents{Block: b.Spec()}
	if b.Envelope() != nil {
		draft.ExecutionPayloadEnvelope, draft.KZGProofs, draft.Blobs = b.Envelope().Spec()
		draft.ExecutionPayloadEnvelope.BeaconBlockRoot = builders.BlockRoot(network, draft.Block)
	}
	return builders.Value(network, draft)
}
