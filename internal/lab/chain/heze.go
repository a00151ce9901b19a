package chain

import (
	"errors"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// This file decodes a block or an envelope in the form of the fork that its request names.
// The checks that follow are the same under Gloas and Heze, and take the fields that both have.

type receivedBlock struct {
	*gloas.SignedBeaconBlock
	bodyRoot duty.Root
}

type receivedEnvelope struct {
	*apigloas.SignedExecutionPayloadEnvelopeContents
	root, requestsRoot duty.Root
}

var errNoBid = errors.New("the block has no bid")

func (c *call) decodeBidBlock() (receivedBlock, error) {
	if c.namesFork(ethspec.Heze) {
		var signed heze.SignedBeaconBlock
		if err := decode(c.body, c.hasSSZ(), new(heze.Wrap(&signed))); err != nil {
			return receivedBlock{}, err
		}
		if signed.Message.Body.SignedExecutionPayloadBid.Message == nil {
			return receivedBlock{}, errNoBid
		}
		common := &gloas.SignedBeaconBlock{Message: signed.Message.Common(), Signature: signed.Signature}
		return receivedBlock{common, ethspec.HezeBodyRoot(signed.Message.Body)}, nil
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
	return receivedBlock{signed, ethspec.RootOf(b.Body)}, nil
}

func (c *call) decodeEnvelope(withBlobs bool) (_ receivedEnvelope, err error) {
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
	return receivedEnvelope{contents, ethspec.RootOf(signed.Message), ethspec.RootOf(signed.Message.ExecutionRequests)}, nil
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
	return receivedEnvelope{common, ethspec.HezeEnvelopeRoot(e), ethspec.HezeRequestsRoot(e.ExecutionRequests)}, nil
}
