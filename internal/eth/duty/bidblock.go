package duty

import (
	"errors"
	"fmt"
	"math"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"
)

const (
	// SelfBuild is the builder index in the bid of a proposer that has built its own payload.
	SelfBuild gloas.BuilderIndex = math.MaxUint64
	// maxBidBlock leaves room for the largest attester slashing. Since Gloas, the format itself bounds no list.
	maxBidBlock = 3 << 20
)

// BidBlock is an unsigned Gloas block. It holds a bid for a payload, and neither the payload nor its blobs.
type BidBlock struct {
	block   *gloas.BeaconBlock
	outline *BidOutline
	encoded []byte

	// These are no part of the value. Only the member whose node has built the block knows them.
	Envelope   *Envelope // of a self-built block
	BuilderURL string    // of the builder whose bid has won, if the node asked that builder itself
}

// NewBidBlock wraps a block, which must not be changed afterwards.
func NewBidBlock(b *gloas.BeaconBlock) (*BidBlock, error) {
	if b == nil {
		return nil, errors.New("block: there is none")
	}
	ssz, err := b.MarshalSSZ()
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	return ParseBidBlock(ssz)
}

// NewSelfBuiltBlock wraps a block with its envelope and blobs, which must not be changed afterwards.
func NewSelfBuiltBlock(contents *apigloas.BlockContents) (*BidBlock, error) {
	block, err := NewBidBlock(contents.Block)
	if err != nil {
		return nil, err
	}
	block.Envelope, err = NewEnvelope(contents.ExecutionPayloadEnvelope, contents.KZGProofs, contents.Blobs)
	if err != nil {
		return nil, err
	}
	return block, block.Envelope.Reveals(block)
}

// ParseBidBlock reads a block's SSZ.
func ParseBidBlock(ssz []byte) (*BidBlock, error) {
	if len(ssz) > maxBidBlock {
		return nil, fmt.Errorf("block: it takes %d bytes, and we take %d", len(ssz), maxBidBlock)
	}
	b := new(gloas.BeaconBlock)
	if err := b.UnmarshalSSZ(ssz); err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	encoded := append([]byte(gloasRules.mark), ssz...)
	outline, err := newBidOutline(b, encoded)
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	return &BidBlock{block: b, outline: outline, encoded: encoded}, nil
}

// Spec returns the block, which must not be changed.
func (b *BidBlock) Spec() *gloas.BeaconBlock { return b.block }

// Bid returns the block's bid, which must not be changed.
func (b *BidBlock) Bid() *gloas.ExecutionPayloadBid {
	return b.block.Body.SignedExecutionPayloadBid.Message
}

// SelfBuilt reports whether the proposer itself owes the block's envelope.
func (b *BidBlock) SelfBuilt() bool { return b.outline.SelfBuilt() }

// Message implements Value.
func (b *BidBlock) Message() Message { return b.outline.Message() }

// Outline implements Bulky.
func (b *BidBlock) Outline() Outline { return b.outline }

// Bytes implements Value.
func (b *BidBlock) Bytes() []byte { return b.encoded }

// Fits implements Value.
func (b *BidBlock) Fits(v View) error {
	err := b.outline.Fits(v)
	if err == nil && b.SelfBuilt() && b.Envelope != nil {
		return b.Envelope.Fits(v)
	}
	return err
}
