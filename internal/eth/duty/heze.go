package duty

import (
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/heze"
)

// Heze is the fork after Gloas, by the Beacon API's name. It changes the form of blocks and envelopes, and no duty.
const Heze = "heze"

var hezeRules = func() Rules {
	rules := gloasRules
	rules.Name = Heze
	rules.mark = markStart + "H"
	rules.bids = bidFormat{
		outlineForm:  hezeOutlineForm,
		bodyFields:   Root{0xbd, 0x1f}, // Gloas's 13, less eth1_data at 1 and deposits at 6
		readBlock:    readHezeBlock,
		readEnvelope: readHezeEnvelope,
	}
	return rules
}()

// NewHezeBlock makes a value of a Heze block. Only a self-built one has an envelope and blobs.
func NewHezeBlock(contents *heze.BlockContents) (*BidBlock, error) {
	if contents.Block == nil {
		return nil, errors.New("block: there is none")
	}
	if contents.ExecutionPayloadEnvelope == nil {
		return hezeRules.newBidBlock(heze.Wrap(contents.Block), nil)
	}
	envelope, err := hezeRules.newEnvelope(heze.Wrap(&heze.SignedExecutionPayloadEnvelopeContents{
		SignedExecutionPayloadEnvelope: &heze.SignedExecutionPayloadEnvelope{Message: contents.ExecutionPayloadEnvelope},
		KZGProofs:                      contents.KZGProofs,
		Blobs:                          contents.Blobs,
	}))
	if err != nil {
		return nil, err
	}
	return hezeRules.newBidBlock(heze.Wrap(contents.Block), envelope)
}

// ParseHezeBlock reads the SSZ of a Heze block with a builder's bid.
func ParseHezeBlock(ssz []byte) (*BidBlock, error) { return hezeRules.joinBidBlock(ssz, nil) }

func readHezeBlock(ssz []byte) (blockParts, error) {
	block := new(heze.BeaconBlock)
	if err := heze.Wrap(block).UnmarshalSSZ(ssz); err != nil {
		return blockParts{}, err
	}
	signed := func(signature phase0.BLSSignature) Container {
		return heze.Wrap(&heze.SignedBeaconBlock{Message: block, Signature: signature})
	}
	parts := blockParts{common: block.Common(), body: heze.Wrap(block.Body), signed: signed}
	return parts, checkRegistrations(block.Body.ParentExecutionRequests)
}

func readHezeEnvelope(ssz []byte) (envelopeParts, error) {
	var contents heze.SignedExecutionPayloadEnvelopeContents
	if err := heze.Wrap(&contents).UnmarshalSSZ(ssz); err != nil {
		return envelopeParts{}, err
	}
	e := contents.SignedExecutionPayloadEnvelope.Message
	signed := func(signature phase0.BLSSignature) Container {
		published := contents
		published.SignedExecutionPayloadEnvelope = &heze.SignedExecutionPayloadEnvelope{Message: e, Signature: signature}
		return heze.Wrap(&published)
	}
	parts := envelopeParts{
		common: e.Common(), proofs: contents.KZGProofs, blobs: contents.Blobs, root: heze.Wrap(e).HashTreeRoot, signed: signed,
	}
	return parts, checkRegistrations(e.ExecutionRequests)
}

// checkRegistrations applies the limit that the chain does. The lists' SSZ has none.
func checkRegistrations(r *heze.ExecutionRequests) error {
	if count := max(len(r.ValidatorPQRegistrations), len(r.BuilderPQRegistrations)); count > heze.MaxPQRegistrations {
		return fmt.Errorf("it has %d post-quantum registrations of one kind, and the chain takes %d",
			count, heze.MaxPQRegistrations)
	}
	return nil
}
