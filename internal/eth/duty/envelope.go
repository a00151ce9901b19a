package duty

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// maxWithdrawals bounds the Merkle tree that we build of a payload. The format has no bound, and the chain allows 16.
const maxWithdrawals = 1024

// The envelope follows from the block that was decided, so it needs no consensus of its own.
var envelopeTraits = traits{
	name:         "envelope",
	domain:       envelopeDomain,
	phase:        revealing,
	forEveryNode: true,
	parseMessage: parseEnvelopeDigest,
}

// EnvelopeDigest stands for an Envelope where only the signature matters. It has the envelope's root.
type EnvelopeDigest struct {
	Slot     Slot
	Envelope Root
}

// Kind implements Message.
func (EnvelopeDigest) Kind() Kind { return KindEnvelope }

// Root implements Message.
func (d EnvelopeDigest) Root() Root { return d.Envelope }

// SignedIn implements Message.
func (d EnvelopeDigest) SignedIn(c *Chain) Epoch { return c.EpochOf(d.Slot) }

// Bytes implements Message.
func (d EnvelopeDigest) Bytes() []byte { return must(binary.Append(nil, binary.LittleEndian, d)) }

// Check implements Message.
func (d EnvelopeDigest) Check(c *Chain, owed Duty) error {
	return cmp.Or(
		differs("kind", d.Kind(), owed.Kind),
		differs("slot", d.Slot, owed.Slot),
		c.checkKind(d.Kind(), d.Slot),
	)
}

func parseEnvelopeDigest(b []byte) (Message, error) {
	var d EnvelopeDigest
	n, err := binary.Decode(b, binary.LittleEndian, &d)
	if err != nil || n != len(b) {
		return nil, fmt.Errorf("an envelope's digest has %d bytes, not %d", binary.Size(d), len(b))
	}
	return d, nil
}

// Envelope is the unsigned payload of a self-built block, with its blobs.
type Envelope struct {
	parts   envelopeParts
	digest  EnvelopeDigest
	encoded []byte
}

// newEnvelope takes the fork's SignedExecutionPayloadEnvelopeContents, with no signature.
func (r *Rules) newEnvelope(contents Container) (*Envelope, error) {
	encoded, err := contents.MarshalSSZ()
	if err != nil {
		return nil, fmt.Errorf("envelope: %w", err)
	}
	return r.parseEnvelope(encoded)
}

// parseEnvelope reads what Envelope.Bytes gave from untrusted bytes, and may keep them.
func (r *Rules) parseEnvelope(encoded []byte) (*Envelope, error) {
	if len(encoded) > MaxBlock {
		return nil, fmt.Errorf("envelope: it takes %d bytes with its blobs, and we take %d", len(encoded), MaxBlock)
	}
	parts, err := r.bids.readEnvelope(encoded)
	if err != nil {
		return nil, fmt.Errorf("envelope: %w", err)
	}
	e := parts.common
	if count := len(e.Payload.Transactions); count > maxTransactions {
		return nil, fmt.Errorf("envelope: it has %d transactions, and we take %d", count, maxTransactions)
	}
	if count := len(e.Payload.Withdrawals); count > maxWithdrawals {
		return nil, fmt.Errorf("envelope: it has %d withdrawals, and we take %d", count, maxWithdrawals)
	}
	root, err := parts.root()
	if err != nil {
		return nil, fmt.Errorf("envelope: %w", err)
	}
	return &Envelope{parts, EnvelopeDigest{Slot(e.Payload.SlotNumber), root}, encoded}, nil
}

// Block returns the root of the envelope's block.
func (e *Envelope) Block() Root { return Root(e.parts.common.BeaconBlockRoot) }

// Message implements Value.
func (e *Envelope) Message() Message { return e.digest }

// Bytes implements Value. It is the SSZ of what is published, with a signature of zeros.
func (e *Envelope) Bytes() []byte { return e.encoded }

// WithSignature returns the envelope in the form in which it is published.
func (e *Envelope) WithSignature(signature tbls.Signature) Container {
	return e.parts.signed(phase0.BLSSignature(signature))
}

// Spec returns the fields that every fork's envelope has, and the blobs with their proofs. They must not be changed.
func (e *Envelope) Spec() (*gloas.ExecutionPayloadEnvelope, []deneb.KZGProof, []deneb.Blob) {
	return e.parts.common, e.parts.proofs, e.parts.blobs
}

// Fits implements Value. BidBlock.Fits has the checks that need the block.
func (e *Envelope) Fits(v View) error {
	return cmp.Or(
		differs("slot", e.digest.Slot, v.Slot),
		v.checkPaid("fee recipient", Address(e.parts.common.Payload.FeeRecipient)),
	)
}

// reveals returns why the envelope is not the one that a block has bid for.
// It takes the payload's block hash at its word, and does not verify the KZG proofs. A beacon node checks both.
func (e *Envelope) reveals(block *BidOutline) error {
	payload := e.parts.common.Payload
	bid := block.Bid()
	return cmp.Or(
		// This covers the envelope's block, parent block, builder, execution requests and slot.
		differs("envelope", e.digest, block.Envelope()),
		differs("payload's hash", payload.BlockHash, bid.BlockHash),
		differs("payload's parent hash", payload.ParentHash, bid.ParentBlockHash),
		differs("payload's gas limit", payload.GasLimit, bid.GasLimit),
		differs("number of blobs", len(e.parts.blobs), len(bid.BlobKZGCommitments)),
		differs("number of KZG proofs", len(e.parts.proofs), proofsPerBlob*len(bid.BlobKZGCommitments)),
	)
}
