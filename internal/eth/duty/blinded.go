package duty

import (
	"fmt"

	"github.com/attestantio/go-eth2-client/api/v1/electra"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// blindedMark comes before a blinded block's SSZ. Block contents begin with an offset, which is never zero.
const blindedMark = "\x00\x00\x00\x00"

// BlindedBlock is an unsigned Fulu block whose payload and blobs a builder reveals only for the signature.
type BlindedBlock struct {
	block   *electra.BlindedBeaconBlock
	outline BlockOutline
	encoded []byte

	PayloadGwei uint64 // as in a Block
}

// NewBlindedBlock takes what a beacon node gave as JSON.
func NewBlindedBlock(b *electra.BlindedBeaconBlock) (*BlindedBlock, error) {
	encoded, err := b.MarshalSSZ()
	if err != nil {
		return nil, fmt.Errorf("blinded block: %w", err)
	}
	return ParseBlindedBlock(encoded)
}

// ParseBlindedBlock reads what a beacon node gave as SSZ.
func ParseBlindedBlock(ssz []byte) (*BlindedBlock, error) {
	b := new(electra.BlindedBeaconBlock)
	if err := b.UnmarshalSSZ(ssz); err != nil {
		return nil, fmt.Errorf("blinded block: %w", err)
	}
	outline := BlockOutline{
		Slot:         Slot(b.Slot),
		Proposer:     ValidatorIndex(b.ProposerIndex),
		ParentRoot:   Root(b.ParentRoot),
		StateRoot:    Root(b.StateRoot),
		RandaoReveal: tbls.Signature(b.Body.RANDAOReveal),
		FeeRecipient: Address(b.Body.ExecutionPayloadHeader.FeeRecipient),
		Blinded:      true,
	}
	tree, err := treeOf(b.Body)
	if err == nil {
		err = outline.takeBranches(tree)
	}
	if err != nil {
		return nil, fmt.Errorf("blinded block: %w", err)
	}
	encoded := append([]byte(blindedMark), ssz...)
	outline.nameBody(encoded)
	return &BlindedBlock{b, outline, encoded, UnknownGwei}, nil
}

// Spec returns the block, which must not be changed.
func (b *BlindedBlock) Spec() *electra.BlindedBeaconBlock { return b.block }

// Message implements Value.
func (b *BlindedBlock) Message() Message { return b.outline.Message() }

// Outline implements Outlined.
func (b *BlindedBlock) Outline() Outline { return b.outline }

// Bytes implements Value.
func (b *BlindedBlock) Bytes() []byte { return b.encoded }

// Fits implements Value.
func (b *BlindedBlock) Fits(v View) error { return b.outline.Fits(v) }
