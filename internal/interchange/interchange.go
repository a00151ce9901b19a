// Package interchange reads and writes signing histories in the format of EIP-3076, in which validators move between
// clients. Like the slashing store it keeps no more than each validator's floor, which the EIP calls the minimal strategy.
package interchange

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/slashing"
)

const version = "5"

// Fields are pointers since one that is missing must not pass for zero: that would forget a signature.
type (
	file struct {
		Metadata struct {
			Version string     `json:"interchange_format_version"`
			Network *duty.Root `json:"genesis_validators_root"`
		} `json:"metadata"`
		Data []history `json:"data"`
	}
	history struct {
		PublicKey *bls.PublicKey `json:"pubkey"`
		Blocks    []block        `json:"signed_blocks"`
		Votes     []vote         `json:"signed_attestations"`
	}
	block struct {
		Slot *duty.Slot `json:"slot,string"`
	}
	vote struct {
		Source *duty.Epoch `json:"source_epoch,string"`
		Target *duty.Epoch `json:"target_epoch,string"`
	}
)

// Parse returns, for each validator in a file, the floor that forbids all that could conflict with its history.
func Parse(data []byte, genesisValidatorsRoot duty.Root) (map[bls.PublicKey]slashing.Floor, error) {
	var f file
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, fmt.Errorf("it is damaged, or no EIP-3076 history: %w", err)
	}
	switch m := f.Metadata; {
	case m.Network == nil || f.Data == nil:
		return nil, errors.New("it is no EIP-3076 history, which has a genesis_validators_root and data")
	case m.Version != version:
		return nil, fmt.Errorf("it is of version %.10q, not %s: export it again with a newer client", m.Version, version)
	case *m.Network != genesisValidatorsRoot:
		return nil, fmt.Errorf("it is of another network: its genesis validators root is %v, not %v", m.Network, genesisValidatorsRoot)
	}
	floors := make(map[bls.PublicKey]slashing.Floor, len(f.Data))
	for i, h := range f.Data {
		floor, err := h.floor()
		if err != nil {
			return nil, fmt.Errorf("it is damaged: entry %d has %w", i+1, err)
		}
		floors[*h.PublicKey] = floor.Max(floors[*h.PublicKey])
	}
	return floors, nil
}

func (h history) floor() (floor slashing.Floor, err error) {
	if h.PublicKey == nil || h.Blocks == nil && h.Votes == nil {
		return floor, errors.New("no pubkey, or neither signed_blocks nor signed_attestations")
	}
	for _, b := range h.Blocks {
		if b.Slot == nil || *b.Slot == math.MaxUint64 {
			return floor, errors.New("a block with no possible slot")
		}
		floor = floor.Max(slashing.Floor{Slot: *b.Slot + 1})
	}
	for _, v := range h.Votes {
		if v.Source == nil || v.Target == nil || *v.Target == math.MaxUint64 {
			return floor, errors.New("an attestation with no possible source or target")
		}
		floor = floor.Max(slashing.Floor{Source: *v.Source, Target: *v.Target + 1})
	}
	return floor, nil
}

// Marshal writes each floor as one block and one attestation, which need never have been signed.
// They have no signing root, so no client will sign them again.
func Marshal(floors map[bls.PublicKey]slashing.Floor, genesisValidatorsRoot duty.Root) ([]byte, error) {
	f := file{Data: []history{}}
	f.Metadata.Version, f.Metadata.Network = version, &genesisValidatorsRoot
	for _, key := range slices.SortedFunc(maps.Keys(floors), func(a, b bls.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		floor, h := floors[key], history{&key, []block{}, []vote{}}
		if floor.Slot > 0 {
			h.Blocks = []block{{new(floor.Slot - 1)}}
		}
		if floor.Source > 0 || floor.Target > 0 {
			// Some clients refuse a source that is above its target.
			h.Votes = []vote{{&floor.Source, new(max(floor.Source, max(floor.Target, 1)-1))}}
		}
		f.Data = append(f.Data, h)
	}
	data, err := json.MarshalIndent(f, "", "  ")
	return append(data, '\n'), err
}
