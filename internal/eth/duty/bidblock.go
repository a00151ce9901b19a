package duty

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

const (
	// SelfBuild is the builder index in the bid of a proposer that has built its own payload.
	SelfBuild gloas.BuilderIndex = math.MaxUint64
	// maxBidBlock leaves room for the largest attester slashing. Since Gloas, the format itself bounds no list.
	maxBidBlock = 3 << 20
)

// BidBlock is an unsigned block of Gloas or a later fork, which holds a bid for a payload. A self-built one comes with its envelope.
//
// Its encoding is the fork's mark, the length of the block's SSZ in four bytes, that SSZ, and any envelope's bytes.
type BidBlock struct {
	parts    blockParts
	envelope *Envelope // nil unless the block is self-built
	outline  *BidOutline
	encoded  []byte

	// These are what our own node says with its block. They are no part of the value.
	BuilderURL  string         // the builder whose bid has won, if the node asked that builder
	PayloadGwei uint64         // what a self-built payload pays, or UnknownGwei
	Staked      StakedBuilders // only if the pool takes builders' bids
}

func (r *Rules) newBidBlock(b Container, envelope *Envelope) (*BidBlock, error) {
	ssz, err := b.MarshalSSZ()
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	return r.joinBidBlock(ssz, envelope)
}

func (r *Rules) joinBidBlock(ssz []byte, envelope *Envelope) (*BidBlock, error) {
	encoded := binary.LittleEndian.AppendUint32([]byte(r.mark), uint32(len(ssz)))
	encoded = append(encoded, ssz...)
	if envelope != nil {
		encoded = append(encoded, envelope.encoded...)
	}
	return r.decodeBidBlock(ssz, envelope, encoded)
}

// parseBidBody reads what BidBlock.Bytes gave from untrusted bytes, and keeps them.
func parseBidBody(encoded []byte) (*BidBlock, error) {
	r, rest := cutMark(encoded)
	var length uint32
	read, err := binary.Decode(rest, binary.LittleEndian, &length)
	rest = rest[read:]
	if err != nil || uint64(length) > uint64(len(rest)) {
		return nil, errors.New("block: it is cut short")
	}
	var envelope *Envelope
	if len(rest) > int(length) {
		envelope, err = r.parseEnvelope(rest[length:])
		if err != nil {
			return nil, err
		}
	}
	return r.decodeBidBlock(rest[:length], envelope, encoded)
}

func (r *Rules) decodeBidBlock(ssz []byte, envelope *Envelope, encoded []byte) (*BidBlock, error) {
	if len(ssz) > maxBidBlock {
		return nil, fmt.Errorf("block: it takes %d bytes, and we take %d", len(ssz), maxBidBlock)
	}
	parts, err := r.bids.readBlock(ssz)
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	b := &BidBlock{parts: parts, envelope: envelope, encoded: encoded}
	var proof payloadProof
	if envelope != nil {
		proof, err = newPayloadProof(envelope.parts.common.Payload)
		if err != nil {
			return nil, fmt.Errorf("envelope: %w", err)
		}
	}
	b.outline, err = r.newBidOutline(parts, proof, encoded)
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	return b, nil
}

// Fork returns the name of the fork whose form the block has.
func (b *BidBlock) Fork() string { return b.outline.fork }

// Envelope returns the envelope of a self-built block, or nil.
func (b *BidBlock) Envelope() *Envelope { return b.envelope }

// Spec returns the fields that every fork's block has, which must not be changed.
func (b *BidBlock) Spec() *gloas.BeaconBlock { return b.parts.common }

// WithSignature returns the block in the form in which it is published.
func (b *BidBlock) WithSignature(signature tbls.Signature) Container {
	return b.parts.signed(phase0.BLSSignature(signature))
}

// Bid returns the block's bid, which must not be changed.
func (b *BidBlock) Bid() *gloas.ExecutionPayloadBid {
	return b.Spec().Body.SignedExecutionPayloadBid.Message
}

// SelfBuilt reports whether the proposer itself owes the block's envelope.
func (b *BidBlock) SelfBuilt() bool { return b.outline.SelfBuilt() }

// Message implements Value.
func (b *BidBlock) Message() Message { return b.outline.Message() }

// Outline implements Outlined.
func (b *BidBlock) Outline() Outline { return b.outline }

// Bytes implements Value.
func (b *BidBlock) Bytes() []byte { return b.encoded }

// Fits implements Value.
func (b *BidBlock) Fits(v View) error {
	switch {
	case b.SelfBuilt() && b.envelope == nil:
		return errors.New("the block is self-built, and comes without its payload")
	case !b.SelfBuilt() && b.envelope != nil:
		return errors.New("the block has a builder's bid, and comes with a payload")
	case b.SelfBuilt():
		return cmp.Or(b.outline.Fits(v), b.envelope.reveals(b.outline))
	}
	return b.outline.Fits(v)
}

// BlockPartShownBy is how many of a block body's first bytes BlockPart needs.
const BlockPartShownBy = len(markStart) + 1 + 4

// BlockPart returns how many of a block body's first bytes are its block without an envelope. It is 0 before Gloas.
func BlockPart(first []byte) int {
	r, rest := cutMark(first)
	if r.mark == "" || len(rest) < 4 {
		return 0
	}
	return len(r.mark) + 4 + int(binary.LittleEndian.Uint32(rest))
}
