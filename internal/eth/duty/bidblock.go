package duty

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/tbls"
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
	header  Header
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
	bodyRoot, err := b.Body.HashTreeRoot()
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	header := Header{Slot(b.Slot), ValidatorIndex(b.ProposerIndex), Root(b.ParentRoot), Root(b.StateRoot), bodyRoot}
	return &BidBlock{block: b, header: header, encoded: append([]byte(gloasRules.mark), ssz...)}, nil
}

// Spec returns the block, which must not be changed.
func (b *BidBlock) Spec() *gloas.BeaconBlock { return b.block }

// Bid returns the block's bid, which must not be changed.
func (b *BidBlock) Bid() *gloas.ExecutionPayloadBid {
	return b.block.Body.SignedExecutionPayloadBid.Message
}

// SelfBuilt reports whether the proposer itself owes the block's envelope.
func (b *BidBlock) SelfBuilt() bool { return b.Bid().BuilderIndex == SelfBuild }

// Message implements Value.
func (b *BidBlock) Message() Message { return b.header }

// Bytes implements Value.
func (b *BidBlock) Bytes() []byte { return b.encoded }

// Fits implements Value.
func (b *BidBlock) Fits(v View) error {
	bid := b.Bid()
	return cmp.Or(
		differs("fork", Gloas, v.Fork),
		b.header.fits(v),
		differs("RANDAO reveal", tbls.Signature(b.block.Body.RANDAOReveal), v.RandaoReveal),
		differs("bid's slot", Slot(bid.Slot), b.header.Slot),
		differs("bid's parent", Root(bid.ParentBlockRoot), b.header.ParentRoot),
		b.checkPayment(v),
	)
}

// checkPayment returns why the block does not pay the pool.
// The chain pays a builder's bid to the bid's fee recipient. A self-built block pays its payload's.
func (b *BidBlock) checkPayment(v View) error {
	switch {
	case !b.SelfBuilt() && !v.Builder:
		return errors.New("the block has a builder's bid, and we use no builder")
	case !b.SelfBuilt():
		return differs("fee recipient", Address(b.Bid().FeeRecipient), v.FeeRecipient)
	case b.Bid().Value != 0:
		return errors.New("the block is self-built, and its bid has a value")
	case b.Envelope != nil:
		return b.Envelope.Fits(v)
	}
	return nil
}
