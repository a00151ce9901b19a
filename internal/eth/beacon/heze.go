package beacon

import (
	"encoding/json"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
)

// Heze changes no request, and of the answers only the form of a block.

func readBareHezeBlock(body []byte, isSSZ bool) (*duty.BidBlock, error) {
	if isSSZ {
		return duty.ParseHezeBlock(body)
	}
	block, err := parseHezeData[heze.BeaconBlock](body)
	if err != nil {
		return nil, err
	}
	return duty.NewHezeBlock(&heze.BlockContents{Block: block})
}

func readHezeBlockWithEnvelope(body []byte, isSSZ bool) (_ *duty.BidBlock, err error) {
	contents := new(heze.BlockContents)
	if isSSZ {
		err = heze.Wrap(contents).UnmarshalSSZ(body)
	} else {
		contents, err = parseHezeData[heze.BlockContents](body)
	}
	if err != nil {
		return nil, err
	}
	return duty.NewHezeBlock(contents)
}

func parseHezeData[T any](body []byte) (*T, error) {
	data, err := parseData[json.RawMessage](body)
	if err != nil {
		return nil, err
	}
	fields := new(T)
	return fields, heze.Wrap(fields).UnmarshalJSON(data)
}
