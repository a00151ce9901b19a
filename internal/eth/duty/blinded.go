package duty

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/api/v1/electra"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// blindedMark comes before a blinded block's SSZ. Block contents begin with an offset, which is never zero.
const blindedMark = "\x00\x00\x00\x00"

// BlindedBlock is an unsigned Fulu block whose payload and blobs a builder reveals only for the signature.
type BlindedBlock struct {
	block   *electra.BlindedBeaconBlock
	header  Header
	encoded []byte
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
	bodyRoot, err := b.Body.HashTreeRoot()
	if err != nil {
		return nil, fmt.Errorf("blinded block: %w", err)
	}
	header := Header{Slot(b.Slot), ValidatorIndex(b.ProposerIndex), Root(b.ParentRoot), Root(b.StateRoot), bodyRoot}
	return &BlindedBlock{b, header, append([]byte(blindedMark), ssz...)}, nil
}

// Spec returns the block, which must not be changed.
func (b *BlindedBlock) Spec() *electra.BlindedBeaconBlock { return b.block }

// Message implements Value.
func (b *BlindedBlock) Message() Message { return b.header }

// Bytes implements Value.
func (b *BlindedBlock) Bytes() []byte { return b.encoded }

// Fits implements Value. A builder takes the fees and pays by a transaction that we cannot see, so the fee recipient goes unchecked.
func (b *BlindedBlock) Fits(v View) error {
	if !v.Builder {
		return errors.New("the block is blinded, and we use no builder")
	}
	return cmp.Or(
		v.checkPayloadInBlock(),
		b.header.fits(v),
		differs("RANDAO reveal", tbls.Signature(b.block.Body.RANDAOReveal), v.RandaoReveal),
	)
}
