package duty

import (
	"errors"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
)

// Gloas is the fork that takes the payload out of the block (EIP-7732), by the Beacon API's name.
const Gloas = "gloas"

var gloasRules = Rules{
	Name:              Gloas,
	deadlineShare:     7500,
	payloadDue:        5000,
	ProposerLookahead: true,
	SeparatePayload:   true,
	ownKinds:          []Kind{KindPayloadAttestation, KindProposerPreferences, KindBuilderAuth, KindEnvelope},
	mark:              markStart + "G",
	aggregateRoot:     gloasAggregateRoot,
	bids: bidFormat{
		outlineForm:  gloasOutlineForm,
		bodyFields:   Root{0xff, 0x1f},
		readBlock:    readGloasBlock,
		readEnvelope: readGloasEnvelope,
	},
}

// gloasAggregateRoot hashes an aggregate as a progressive container (EIP-7688). Its SSZ is the same as before.
func gloasAggregateRoot(a *electra.AggregateAndProof) ([32]byte, error) {
	progressive := gloas.AggregateAndProof{
		AggregatorIndex: a.AggregatorIndex,
		Aggregate: &gloas.Attestation{
			AggregationBits: a.Aggregate.AggregationBits,
			Data:            a.Aggregate.Data,
			Signature:       a.Aggregate.Signature,
			CommitteeBits:   a.Aggregate.CommitteeBits,
		},
		SelectionProof: a.SelectionProof,
	}
	return progressive.HashTreeRoot()
}

// NewBidBlock makes a value of a Gloas block with a builder's bid.
func NewBidBlock(b *gloas.BeaconBlock) (*BidBlock, error) { return newGloasBlock(b, nil) }

// NewSelfBuiltBlock makes a value of a Gloas block with its envelope and blobs.
func NewSelfBuiltBlock(contents *apigloas.BlockContents) (*BidBlock, error) {
	envelope, err := NewEnvelope(contents.ExecutionPayloadEnvelope, contents.KZGProofs, contents.Blobs)
	if err != nil {
		return nil, err
	}
	return newGloasBlock(contents.Block, envelope)
}

func newGloasBlock(b *gloas.BeaconBlock, envelope *Envelope) (*BidBlock, error) {
	if b == nil {
		return nil, errors.New("block: there is none")
	}
	return gloasRules.newBidBlock(b, envelope)
}

// ParseBidBlock reads the SSZ of a Gloas block with a builder's bid.
func ParseBidBlock(ssz []byte) (*BidBlock, error) { return gloasRules.joinBidBlock(ssz, nil) }

// NewEnvelope makes a value of a Gloas envelope and its blobs.
func NewEnvelope(e *gloas.ExecutionPayloadEnvelope, proofs []deneb.KZGProof, blobs []deneb.Blob) (*Envelope, error) {
	if e == nil || e.Payload == nil || e.ExecutionRequests == nil {
		return nil, errors.New("envelope: no payload or no execution requests")
	}
	return gloasRules.newEnvelope(&apigloas.SignedExecutionPayloadEnvelopeContents{
		SignedExecutionPayloadEnvelope: &gloas.SignedExecutionPayloadEnvelope{Message: e},
		KZGProofs:                      proofs,
		Blobs:                          blobs,
	})
}

// ParseEnvelope reads what a Gloas envelope's Bytes gave from untrusted bytes, and may keep them.
func ParseEnvelope(b []byte) (*Envelope, error) { return gloasRules.parseEnvelope(b) }

func readGloasBlock(ssz []byte) (blockParts, error) {
	block := new(gloas.BeaconBlock)
	err := block.UnmarshalSSZ(ssz)
	signed := func(signature phase0.BLSSignature) Container {
		return &gloas.SignedBeaconBlock{Message: block, Signature: signature}
	}
	return blockParts{common: block, body: block.Body, signed: signed}, err
}

func readGloasEnvelope(ssz []byte) (envelopeParts, error) {
	var contents apigloas.SignedExecutionPayloadEnvelopeContents
	if err := contents.UnmarshalSSZ(ssz); err != nil {
		return envelopeParts{}, err
	}
	e := contents.SignedExecutionPayloadEnvelope.Message
	signed := func(signature phase0.BLSSignature) Container {
		published := contents
		published.SignedExecutionPayloadEnvelope = &gloas.SignedExecutionPayloadEnvelope{Message: e, Signature: signature}
		return &published
	}
	return envelopeParts{common: e, proofs: contents.KZGProofs, blobs: contents.Blobs, root: e.HashTreeRoot, signed: signed}, nil
}
