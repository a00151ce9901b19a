package duty

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

const (
	// MaxBlock is the most that a block with its blobs may take. Gossip carries a block of 10 MiB,
	// and each blob takes 134 KiB with its proofs: that leaves room for 45, where Ethereum allows 21.
	MaxBlock = 16<<20 - 64<<10
	// maxTransactions is what 690 million gas pay for. The format allows a million, which take seconds to hash.
	maxTransactions = 1 << 15
	// proofsPerBlob is the specification's CELLS_PER_EXT_BLOB.
	proofsPerBlob = 128
)

var proposalTraits = traits{
	name:         "proposal",
	domain:       proposerDomain,
	phase:        proposing,
	slashable:    true,
	needs:        KindRandaoReveal,
	parseMessage: parseHeader,
	parseValue:   parseOutline,
	parseBody:    parseBlock,
}

// Header is the specification's BeaconBlockHeader, and marshals to the Beacon API's JSON.
// It has the same root as its block, so it is what a proposer signs.
type Header struct {
	Slot       Slot           `json:"slot,string"`
	Proposer   ValidatorIndex `json:"proposer_index,string"`
	ParentRoot Root           `json:"parent_root"`
	StateRoot  Root           `json:"state_root"`
	BodyRoot   Root           `json:"body_root"`
}

// Kind implements Message.
func (Header) Kind() Kind { return KindProposal }

// Root implements Message.
func (h Header) Root() Root { return must(h.spec().HashTreeRoot()) }

// SignedIn implements Message.
func (h Header) SignedIn(c *Chain) Epoch { return c.EpochOf(h.Slot) }

// Bytes implements Message.
func (h Header) Bytes() []byte { return must(h.spec().MarshalSSZ()) }

// Check implements Message.
func (h Header) Check(_ *Chain, d Duty) error {
	return cmp.Or(
		differs("kind", h.Kind(), d.Kind),
		differs("slot", h.Slot, d.Slot),
		differs("proposer", h.Proposer, d.Validator),
	)
}

func (h Header) spec() *phase0.BeaconBlockHeader {
	return &phase0.BeaconBlockHeader{
		Slot:          phase0.Slot(h.Slot),
		ProposerIndex: phase0.ValidatorIndex(h.Proposer),
		ParentRoot:    phase0.Root(h.ParentRoot),
		StateRoot:     phase0.Root(h.StateRoot),
		BodyRoot:      phase0.Root(h.BodyRoot),
	}
}

func parseHeader(b []byte) (Message, error) {
	var h phase0.BeaconBlockHeader
	if err := h.UnmarshalSSZ(b); err != nil {
		return nil, fmt.Errorf("block header: %w", err)
	}
	return Header{
		Slot(h.Slot), ValidatorIndex(h.ProposerIndex), Root(h.ParentRoot), Root(h.StateRoot), Root(h.BodyRoot),
	}, nil
}

// Block is an unsigned Fulu block with its blobs.
type Block struct {
	contents *fulu.BlockContents
	outline  BlockOutline
	encoded  []byte

	PayloadGwei uint64 // what our own node says that the payload pays, or UnknownGwei. It is no part of the value
}

// NewBlock wraps block contents, which must not be changed afterwards.
func NewBlock(contents *fulu.BlockContents) (*Block, error) {
	encoded, err := contents.MarshalSSZ()
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	return newBlock(contents, encoded)
}

func parseBlock(b []byte) (Outlined, error) {
	if rules, _ := cutMark(b); rules.SeparatePayload {
		return parseBidBody(b)
	}
	if ssz, blinded := bytes.CutPrefix(b, []byte(blindedMark)); blinded {
		return ParseBlindedBlock(ssz)
	}
	contents := new(fulu.BlockContents)
	if err := contents.UnmarshalSSZ(b); err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	return newBlock(contents, b)
}

func newBlock(contents *fulu.BlockContents, encoded []byte) (*Block, error) {
	if len(encoded) > MaxBlock {
		return nil, fmt.Errorf("block: it takes %d bytes with its blobs, and the links carry %d",
			len(encoded), MaxBlock)
	}
	b := contents.Block
	if b == nil || b.Body == nil || b.Body.ExecutionPayload == nil {
		return nil, errors.New("block: no body or no execution payload")
	}
	if count := len(b.Body.ExecutionPayload.Transactions); count > maxTransactions {
		return nil, fmt.Errorf("block: it has %d transactions, and we take %d", count, maxTransactions)
	}
	outline, err := outlineOf(b)
	if err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	outline.nameBody(encoded)
	return &Block{contents, outline, encoded, UnknownGwei}, nil
}

// outlineOf returns a block's outline, but for the block body's size and digest.
func outlineOf(b *electra.BeaconBlock) (BlockOutline, error) {
	outline := BlockOutline{
		Slot:         Slot(b.Slot),
		Proposer:     ValidatorIndex(b.ProposerIndex),
		ParentRoot:   Root(b.ParentRoot),
		StateRoot:    Root(b.StateRoot),
		RandaoReveal: tbls.Signature(b.Body.RANDAOReveal),
		FeeRecipient: Address(b.Body.ExecutionPayload.FeeRecipient),
	}
	emptyPayload := *b.Body.ExecutionPayload
	emptyPayload.Transactions = nil
	body := *b.Body
	body.ExecutionPayload = &emptyPayload
	tree, err := treeOf(&body)
	if err != nil {
		return outline, err
	}
	if err := outline.takeBranches(tree); err != nil {
		return outline, err
	}
	err = outline.addTransactions(tree, b.Body.ExecutionPayload.Transactions)
	return outline, err
}

// Contents returns the block and its blobs, which must not be changed.
func (b *Block) Contents() *fulu.BlockContents { return b.contents }

// Message implements Value.
func (b *Block) Message() Message { return b.outline.Message() }

// Outline implements Outlined.
func (b *Block) Outline() Outline { return b.outline }

// Bytes implements Value.
func (b *Block) Bytes() []byte { return b.encoded }

// Fits implements Value.
func (b *Block) Fits(v View) error {
	body := b.contents.Block.Body
	proofs := len(body.BlobKZGCommitments)
	if v.Fork != Electra {
		proofs *= proofsPerBlob
	}
	return cmp.Or(
		b.outline.Fits(v),
		differs("number of blobs", len(b.contents.Blobs), len(body.BlobKZGCommitments)),
		differs("number of KZG proofs", len(b.contents.KZGProofs), proofs),
	)
}
