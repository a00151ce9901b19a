package duty

import (
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/izar"
)

// Container is a block or an envelope in its own fork's type. It also marshals to the Beacon API's JSON.
type Container interface {
	MarshalSSZ() ([]byte, error)
}

// bidFormat is the form of a fork's blocks and envelopes, from Gloas on.
type bidFormat struct {
	outlineForm byte
	// bodyFields is node 3 of the body's Merkle tree: a bit for each place that holds a field.
	bodyFields Root

	// These read untrusted SSZ: of a block, and of the Beacon API's SignedExecutionPayloadEnvelopeContents.
	readBlock    func([]byte) (blockParts, error)
	readEnvelope func([]byte) (envelopeParts, error)
}

// blockParts is what we need of a block, whatever its fork.
type blockParts struct {
	common *gloas.BeaconBlock // the fields that all forks share. Under a later fork, its root and its SSZ are of no use
	body   walkable
	signed func(phase0.BLSSignature) Container

	// Izar has these in the place of signed, and of common's signatures.
	proofs       *hashProofs
	signedAtLeaf func(*izar.Signature) Container
}

// envelopeParts is the same of an envelope.
type envelopeParts struct {
	common *gloas.ExecutionPayloadEnvelope
	proofs []deneb.KZGProof
	blobs  []deneb.Blob
	root   func() ([32]byte, error)
	signed func(phase0.BLSSignature) Container // with its blobs

	signedAtLeaf func(*izar.Signature) Container // under Izar, in the place of signed
}
