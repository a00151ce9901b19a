package adversary

import (
	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// The lies edit a block in Gloas's types. This file carries those edits over to a block of Izar.

func izarBlockOf(b *duty.BidBlock) *izar.BeaconBlock {
	return b.WithLeafSignature(new(izar.Signature)).(heze.Container[izar.Signed[izar.BeaconBlock]]).Fields.Message
}

// rewrapIzar is rewrap for the two fields that a lie edits: the state's root, and the reveal's last byte.
func rewrapIzar(b *duty.BidBlock) (*duty.BidBlock, error) {
	edited, contents := b.Spec(), &izar.BlockContents{Block: izarBlockOf(b)}
	contents.Block.StateRoot = edited.StateRoot
	contents.Block.Body.RANDAOReveal[0][0] ^= edited.Body.RANDAOReveal[95]
	if b.Envelope() != nil {
		whole := b.Envelope().WithLeafSignature(new(izar.Signature)).(heze.Container[izar.SignedEnvelopeContents]).Fields
		contents.ExecutionPayloadEnvelope, contents.KZGProofs, contents.Blobs = whole.SignedExecutionPayloadEnvelope.Message, whole.KZGProofs, whole.Blobs
		contents.ExecutionPayloadEnvelope.BeaconBlockRoot = phase0.Root(ethspec.IzarBlockRoot(contents.Block))
	}
	return duty.NewIzarBlock(contents)
}

// inFormOf returns a draft as an operator holds it. Under Izar it takes the reveal of our own block.
func (a *adversary) inFormOf(own *duty.BidBlock, draft *apigloas.BlockContents) (*duty.BidBlock, error) {
	if own.Fork() != duty.Izar {
		return builders.Value(a.network(), draft)
	}
	return duty.NewIzarBlock(builders.IzarContents(a.network(), draft, &izarBlockOf(own).Body.RANDAOReveal))
}
