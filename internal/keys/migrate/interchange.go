package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const interchangeVersion number = 5

// Fields are pointers since one that is missing must not pass for zero: that would forget a signature.
type (
	interchangeFile struct {
		Metadata struct {
			Version *number    `json:"interchange_format_version"`
			Network *duty.Root `json:"genesis_validators_root"`
		} `json:"metadata"`
		Data []history `json:"data"`
	}
	history struct {
		PublicKey *publicKey `json:"pubkey"`
		Blocks    []block    `json:"signed_blocks"`
		Votes     []vote     `json:"signed_attestations"`
	}
	block struct {
		Slot *number `json:"slot"`
	}
	vote struct {
		Source *number `json:"source_epoch"`
		Target *number `json:"target_epoch"`
	}
)

// ParseInterchange returns a low watermark for each validator in a file. The watermark forbids all that could conflict
// with the validator's history.
func ParseInterchange(data []byte, genesisValidatorsRoot duty.Root) (map[tbls.PublicKey]duty.Watermark, error) {
	data, err := unwrapHistory(data)
	if err != nil {
		return nil, err
	}
	var f interchangeFile
	if err := typed.JSON(data, &f); err != nil {
		return nil, fmt.Errorf("it is no EIP-3076 history: %w", err)
	}
	if err := checkNoFieldTwice(data); err != nil {
		return nil, err
	}
	switch m := f.Metadata; {
	case m.Version == nil || m.Network == nil || f.Data == nil:
		return nil, errors.New("it is no EIP-3076 history, which has an interchange_format_version, " +
			"a genesis_validators_root and data")
	case *m.Version != interchangeVersion:
		return nil, fmt.Errorf("it is of version %d, not %d: export it again with a newer client",
			*m.Version, interchangeVersion)
	case *m.Network != genesisValidatorsRoot:
		return nil, fmt.Errorf("it is of another network: its genesis validators root is %v, not %v",
			m.Network, genesisValidatorsRoot)
	}
	watermarks := make(map[tbls.PublicKey]duty.Watermark, len(f.Data))
	for i, h := range f.Data {
		watermark, err := h.watermark()
		if err != nil {
			return nil, fmt.Errorf("entry %d of its data has %w; export it again", i+1, err)
		}
		key := tbls.PublicKey(*h.PublicKey)
		watermarks[key] = watermark.Max(watermarks[key])
	}
	return watermarks, nil
}

func (h history) watermark() (watermark duty.Watermark, err error) {
	if h.PublicKey == nil || h.Blocks == nil && h.Votes == nil {
		return watermark, errors.New("no pubkey, or neither signed_blocks nor signed_attestations")
	}
	for _, b := range h.Blocks {
		if b.Slot == nil || *b.Slot == math.MaxUint64 {
			return watermark, errors.New("a block with no possible slot")
		}
		watermark = watermark.Max(duty.Watermark{Slot: duty.Slot(*b.Slot) + 1})
	}
	for _, v := range h.Votes {
		if v.Source == nil || v.Target == nil || *v.Target == math.MaxUint64 {
			return watermark, errors.New("an attestation with no possible source or target")
		}
		watermark = watermark.Max(duty.Watermark{Source: duty.Epoch(*v.Source), Target: duty.Epoch(*v.Target) + 1})
	}
	return watermark, nil
}

// MarshalInterchange writes each low watermark as one block and one attestation, which need never have been signed. They
// have no signing root, so no client will sign them again.
func MarshalInterchange(watermarks map[tbls.PublicKey]duty.Watermark, genesisValidatorsRoot duty.Root) ([]byte, error) {
	return MarshalLastSlots(watermarks, genesisValidatorsRoot, 1)
}

// MarshalLastSlots is MarshalInterchange with a block in each of so many slots under the watermark. It is for a client
// that starts during those slots. Prysm refuses only the listed slots, and those under the lowest that it has ever had.
func MarshalLastSlots(
	watermarks map[tbls.PublicKey]duty.Watermark, genesisValidatorsRoot duty.Root, slots duty.Slot,
) ([]byte, error) {
	f := interchangeFile{Data: []history{}}
	f.Metadata.Version, f.Metadata.Network = new(interchangeVersion), &genesisValidatorsRoot
	for _, key := range slices.SortedFunc(maps.Keys(watermarks), tbls.PublicKey.Compare) {
		watermark, h := watermarks[key], history{new(publicKey(key)), []block{}, []vote{}}
		for slot := watermark.Slot - min(slots, watermark.Slot); slot < watermark.Slot; slot++ {
			h.Blocks = append(h.Blocks, block{new(number(slot))})
		}
		if watermark.Source > 0 || watermark.Target > 0 {
			// Some clients refuse a source that is above its target.
			h.Votes = []vote{{new(number(watermark.Source)), new(number(max(watermark.Source, max(watermark.Target, 1)-1)))}}
		}
		f.Data = append(f.Data, h)
	}
	data, err := json.MarshalIndent(f, "", "  ")
	return append(data, '\n'), err
}
