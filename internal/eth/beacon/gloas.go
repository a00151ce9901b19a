package beacon

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the requests and answers that Gloas has changed or added.

const (
	payloadIncludedHeader = "Eth-Execution-Payload-Included"
	blobsIncludedHeader   = "Eth-Blob-Data-Included"
	payloadValueHeader    = "Eth-Execution-Payload-Value"
	builderURLHeader      = "Eth-Builder-Url"
)

// bidBlockRequest asks for the payload too, since the envelope may be published through another member's node.
func bidBlockRequest(q duty.Query) request {
	r := request{
		path:   fmt.Sprintf("/eth/v4/validator/blocks/%d?randao_reveal=%v&include_payload=true", q.Slot, revealOf(q)),
		body:   encode(builderConfigFor(q)),
		fork:   q.Fork,
		accept: contentSSZ + ";q=1.0," + contentJSON + ";q=0.9",
		limit:  maxBlockAnswer,
	}
	if q.Fork == duty.Izar {
		r.body, r.accept = encode(izarBuilderConfig(q)), contentSSZ
	}
	if q.Graffiti != (duty.Graffiti{}) {
		r.path += fmt.Sprintf("&graffiti=%v", duty.Root(q.Graffiti))
	}
	return r
}

func parseBidBlock(answer queryAnswer) (duty.Value, error) {
	if err := cmp.Or(answer.checkBlocksFork(), answer.checkBlocksSize()); err != nil {
		return nil, err
	}
	read, readWithEnvelope := readBareBlock, readBlockWithEnvelope
	switch answer.fork {
	case duty.Izar:
		read, readWithEnvelope = readBareIzarBlock, readIzarBlockWithEnvelope
	case duty.Heze:
		read, readWithEnvelope = readBareHezeBlock, readHezeBlockWithEnvelope
	}
	if strings.EqualFold(answer.header.Get(payloadIncludedHeader), "true") {
		read = readWithEnvelope
	}
	isSSZ := strings.HasPrefix(answer.header.Get("Content-Type"), contentSSZ)
	block, err := read(answer.body, isSSZ)
	if err != nil {
		return nil, err
	}
	block.BuilderURL = answer.header.Get(builderURLHeader)
	block.PayloadGwei = gweiOf(answer.header.Get(payloadValueHeader))
	return block, nil
}

func readBareBlock(body []byte, isSSZ bool) (*duty.BidBlock, error) {
	if isSSZ {
		return duty.ParseBidBlock(body)
	}
	block, err := parseData[gloas.BeaconBlock](body)
	if err != nil {
		return nil, err
	}
	return duty.NewBidBlock(&block)
}

func readBlockWithEnvelope(body []byte, isSSZ bool) (*duty.BidBlock, error) {
	var contents apigloas.BlockContents
	var err error
	if isSSZ {
		err = contents.UnmarshalSSZ(body)
	} else {
		contents, err = parseData[apigloas.BlockContents](body)
	}
	if err != nil {
		return nil, err
	}
	return duty.NewSelfBuiltBlock(&contents)
}

// parsePayloadAttestation requires both statements, since a missing one would read as "it did not come".
func parsePayloadAttestation(answer queryAnswer) (duty.Value, error) {
	if err := sparsejson.Check(answer.body, sparsejson.Objects); err != nil {
		return nil, err
	}
	var stated struct {
		Version string
		Data    struct {
			Present   *bool `json:"payload_present"`
			Available *bool `json:"blob_data_available"`
		}
	}
	if err := json.Unmarshal(answer.body, &stated); err != nil {
		return nil, err
	}
	// Heze has not changed this container, and Prysm goes on calling it Gloas's.
	if !strings.EqualFold(stated.Version, answer.fork) && !strings.EqualFold(stated.Version, duty.Gloas) {
		return nil, fmt.Errorf("the payload attestation is of fork %.20q, not %s", stated.Version, answer.fork)
	}
	if stated.Data.Present == nil || stated.Data.Available == nil {
		return nil, errors.New("the answer does not say whether the payload and the blobs have come")
	}
	return parseData[duty.PayloadAttestation](answer.body)
}
