package duty

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

const (
	// signedBidNode is the signed bid's place in the tree of a body, which is a progressive container.
	// A fork that drops a field leaves a gap, so the others keep their places.
	// Node 4 is the RANDAO reveal, and node 5 is all other fields.
	signedBidNode = 357
	// maxBid leaves room for over 300 blobs, and keeps an outline well within a frame.
	maxBid = 16 << 10
)

// noSignature is the point at infinity, which stands in a self-built block's bid.
var noSignature = tbls.Signature{0xc0}

// BidOutline stands for a BidBlock in consensus. It holds the whole bid.
// As in a BlockOutline, the body's root is computed from the fields that the members check.
type BidOutline struct {
	fork      string
	fields    bidOutlineFields
	proofs    *hashProofs // nil before Izar. They follow the fields, whose two signatures are then zero
	bid       *gloas.ExecutionPayloadBid
	bidRoot   Root
	signedBid Root // the root of the bid with its signature
	header    Header
	encoded   []byte
}

// bidOutlineFields is an outline's encoding, between its form and its bid's SSZ.
type bidOutlineFields struct {
	Slot       Slot
	Proposer   ValidatorIndex
	ParentRoot Root
	StateRoot  Root

	RandaoReveal tbls.Signature
	BidSignature tbls.Signature
	BidBranch    [6]Root      // up to node 5
	Payload      payloadProof // of a self-built block, and otherwise zero

	Size   uint32   // of the block body
	Digest [32]byte // the block body's SHA-256
}

func (r *Rules) newBidOutline(block blockParts, payload payloadProof, blockBody []byte) (*BidOutline, error) {
	b := block.common
	fields := bidOutlineFields{
		Slot:         Slot(b.Slot),
		Proposer:     ValidatorIndex(b.ProposerIndex),
		ParentRoot:   Root(b.ParentRoot),
		StateRoot:    Root(b.StateRoot),
		RandaoReveal: tbls.Signature(b.Body.RANDAOReveal),
		BidSignature: tbls.Signature(b.Body.SignedExecutionPayloadBid.Signature),
		Payload:      payload,
		Size:         uint32(len(blockBody)),
		Digest:       sha256.Sum256(blockBody),
	}
	tree, err := treeOf(block.body)
	if err != nil {
		return nil, err
	}
	if err := readBranch(tree, signedBidNode, fields.BidBranch[:]); err != nil {
		return nil, err
	}
	encoded := must(binary.Append([]byte{r.bids.outlineForm}, binary.LittleEndian, fields))
	encoded, err = b.Body.SignedExecutionPayloadBid.Message.MarshalSSZTo(block.proofs.append(encoded))
	if err != nil {
		return nil, err
	}
	return r.parseBidOutline(encoded)
}

func (r *Rules) parseBidOutline(encoded []byte) (*BidOutline, error) {
	o := &BidOutline{fork: r.Name, bid: new(gloas.ExecutionPayloadBid), encoded: encoded}
	read, err := binary.Decode(encoded[1:], binary.LittleEndian, &o.fields)
	if err != nil {
		return nil, errors.New("a block's outline is cut short")
	}
	if o.fields.Size > MaxBlock {
		return nil, fmt.Errorf("the block takes %d bytes with its envelope, and we take %d", o.fields.Size, MaxBlock)
	}
	bid := encoded[1+read:]
	f := o.fields
	reveal, bidSignature := signatureRoot(f.RandaoReveal), signatureRoot(f.BidSignature)
	if r.HashBased {
		if len(bid) < hashProofsSize || f.RandaoReveal != (tbls.Signature{}) || f.BidSignature != (tbls.Signature{}) {
			return nil, errors.New("it is no outline of an Izar block")
		}
		o.proofs, bid = parseHashProofs((*[hashProofsSize]byte)(bid)), bid[hashProofsSize:]
		reveal, bidSignature = o.proofs.roots()
	}
	if len(bid) > maxBid {
		return nil, fmt.Errorf("the bid takes %d bytes, and we take %d", len(bid), maxBid)
	}
	if err := o.bid.UnmarshalSSZ(bid); err != nil {
		return nil, fmt.Errorf("bid: %w", err)
	}
	o.bidRoot, err = o.bid.HashTreeRoot()
	if err != nil {
		return nil, fmt.Errorf("bid: %w", err)
	}
	o.signedBid = merkle(o.bidRoot, bidSignature)
	allFields := merkle(reveal, climb(o.signedBid, signedBidNode, f.BidBranch[:]))
	o.header = Header{f.Slot, f.Proposer, f.ParentRoot, f.StateRoot, merkle(allFields, r.bids.bodyFields)}
	return o, nil
}

// Bid returns the block's bid, which must not be changed.
func (o *BidOutline) Bid() *gloas.ExecutionPayloadBid { return o.bid }

// SelfBuilt reports whether the proposer itself owes the block's envelope.
func (o *BidOutline) SelfBuilt() bool { return o.bid.BuilderIndex == SelfBuild }

// Envelope returns the message that reveals a self-built block's payload.
func (o *BidOutline) Envelope() EnvelopeDigest {
	return o.fields.Payload.envelopeDigest(o.header, o.bid)
}

// Message implements Value.
func (o *BidOutline) Message() Message { return o.header }

// Bytes implements Value.
func (o *BidOutline) Bytes() []byte { return o.encoded }

// BodySize implements Outline.
func (o *BidOutline) BodySize() int { return int(o.fields.Size) }

// Fits implements Value.
func (o *BidOutline) Fits(v View) error {
	return cmp.Or(
		differs("fork", o.fork, v.Fork),
		differs("slot", o.header.Slot, v.Slot),
		differs("proposer", o.header.Proposer, v.Proposer),
		o.checkReveal(v),
		differs("bid's slot", Slot(o.bid.Slot), o.header.Slot),
		differs("bid's parent", Root(o.bid.ParentBlockRoot), o.header.ParentRoot),
		o.checkPayment(v),
	)
}

// claimedGwei returns the bid's value with its execution payment, whether or not that payment counts.
func (o *BidOutline) claimedGwei() uint64 {
	value := uint64(o.bid.Value)
	return value + min(uint64(o.bid.ExecutionPayment), math.MaxUint64-value)
}

// checkPayment returns why the bid does not pay the pool. The chain pays a builder's bid to the bid's fee recipient.
// A self-built block pays its payload's recipient.
func (o *BidOutline) checkPayment(v View) error {
	switch {
	case !o.SelfBuilt() && !v.Builder:
		return errors.New("the block has a builder's bid, and we use no builder")
	case !o.SelfBuilt() && o.claimedGwei() < v.MinBidGwei:
		return fmt.Errorf("the bid of %d Gwei is under the pool's least bid, %d", o.claimedGwei(), v.MinBidGwei)
	case !o.SelfBuilt():
		return v.checkPaid("fee recipient", Address(o.bid.FeeRecipient))
	case o.bid.Value != 0:
		return errors.New("the block is self-built, and its bid has a value")
	case o.bidIsSigned():
		return errors.New("the block is self-built, and its bid is signed")
	}
	return v.checkPaid("payload's fee recipient", o.fields.Payload.FeeRecipient)
}
