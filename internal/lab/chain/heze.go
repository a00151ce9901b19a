package chain

import (
	"errors"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// This file decodes a block or an envelope in the form of the fork that its request names.
// The checks that follow are the same from Gloas on, and take the fields that all those forks have.

type receivedBlock struct {
	*gloas.BeaconBlock
	bodyRoot                duty.Root
	signature, bidSignature []byte
	reveal                  *vrf.Proof // under Izar
}

func blsBlock(b *gloas.BeaconBlock, bodyRoot duty.Root, signature phase0.BLSSignature) receivedBlock {
	return receivedBlock{b, bodyRoot, signature[:], b.Body.SignedExecutionPayloadBid.Signature[:], nil}
}

type receivedEnvelope struct {
	*apigloas.SignedExecutionPayloadEnvelopeContents
	root, requestsRoot duty.Root
	signature          []byte
}

var errNoBid = errors.New("the block has no bid")

func (c *call) decodeBidBlock() (receivedBlock, error) {
	if c.namesFork(ethspec.Izar) {
		return c.decodeIzarBlock()
	}
	if c.namesFork(ethspec.Heze) {
		var signed heze.SignedBeaconBlock
		if err := decode(c.body, c.hasSSZ(), new(heze.Wrap(&signed))); err != nil {
			return receivedBlock{}, err
		}
		if signed.Message.Body.SignedExecutionPayloadBid.Message == nil {
			return receivedBlock{}, errNoBid
		}
		return blsBlock(signed.Message.Common(), ethspec.HezeBodyRoot(signed.Message.Body), signed.Signature), nil
	}
	signed := new(gloas.SignedBeaconBlock)
	if err := decode(c.body, c.hasSSZ(), signed); err != nil {
		return receivedBlock{}, err
	}
	b := signed.Message
	if b == nil || b.Body == nil || b.Body.SignedExecutionPayloadBid == nil ||
		b.Body.SignedExecutionPayloadBid.Message == nil {
		return receivedBlock{}, errNoBid
	}
	return blsBlock(b, ethspec.RootOf(b.Body), signed.Signature), nil
}

func (c *call) decodeEnvelope(withBlobs bool) (_ receivedEnvelope, err error) {
	if c.namesFork(ethspec.Izar) {
		return c.decodeIzarEnvelope(withBlobs)
	}
	if c.namesFork(ethspec.Heze) {
		return c.decodeHezeEnvelope(withBlobs)
	}
	contents := new(apigloas.SignedExecutionPayloadEnvelopeContents)
	if withBlobs {
		err = decode(c.body, c.hasSSZ(), contents)
	} else {
		contents.SignedExecutionPayloadEnvelope = new(gloas.SignedExecutionPayloadEnvelope)
		err = decode(c.body, c.hasSSZ(), contents.SignedExecutionPayloadEnvelope)
	}
	if err != nil {
		return receivedEnvelope{}, err
	}
	signed := contents.SignedExecutionPayloadEnvelope
	if signed == nil || signed.Message == nil || signed.Message.Payload == nil ||
		signed.Message.ExecutionRequests == nil {
		return receivedEnvelope{}, errors.New("the envelope has no payload, or no execution requests")
	}
	e := signed.Message
	return receivedEnvelope{contents, ethspec.RootOf(e), ethspec.RootOf(e.ExecutionRequests), signed.Signature[:]}, nil
}

func (c *call) decodeHezeEnvelope(withBlobs bool) (_ receivedEnvelope, err error) {
	var contents heze.SignedExecutionPayloadEnvelopeContents
	if withBlobs {
		err = decode(c.body, c.hasSSZ(), new(heze.Wrap(&contents)))
	} else {
		contents.SignedExecutionPayloadEnvelope = new(heze.SignedExecutionPayloadEnvelope)
		err = decode(c.body, c.hasSSZ(), new(heze.Wrap(contents.SignedExecutionPayloadEnvelope)))
	}
	if err != nil {
		return receivedEnvelope{}, err
	}
	signed := contents.SignedExecutionPayloadEnvelope
	common := &apigloas.SignedExecutionPayloadEnvelopeContents{
		SignedExecutionPayloadEnvelope: &gloas.SignedExecutionPayloadEnvelope{
			Message: signed.Message.Common(), Signature: signed.Signature,
		},
		KZGProofs: contents.KZGProofs,
		Blobs:     contents.Blobs,
	}
	e := signed.Message
	return receivedEnvelope{common, ethspec.HezeEnvelopeRoot(e), ethspec.HezeRequestsRoot(e.ExecutionRequests), signed.Signature[:]}, nil
}
