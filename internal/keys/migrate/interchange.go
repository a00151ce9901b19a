package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const interchangeVersion = "5"

// Fields are pointers since one that is missing must not pass for zero: that would forget a signature.
type (
	interchangeFile struct {
		Metadata struct {
			Version string     `json:"interchange_format_version"`
			Network *duty.Root `json:"genesis_validators_root"`
		} `json:"metadata"`
		Data []history `json:"data"`
	}
	history struct {
		PublicKey *tbls.PublicKey `json:"pubkey"`
		Blocks    []block         `json:"signed_blocks"`
		Votes     []vote          `json:"signed_attestations"`
	}
	block struct {
		Slot *duty.Slot `json:"slot,string"`
	}
	vote struct {
		Source *duty.Epoch `json:"source_epoch,string"`
		Target *duty.Epoch `json:"target_epoch,string"`
	}
)

// ParseInterchange returns a low watermark for each validator in a file. The watermark forbids all that could conflict
// with the validator's history.
func ParseInterchange(data []byte, genesisValidatorsRoot duty.Root) (map[tbls.PublicKey]duty.Watermark, error) {
	if err := sparsejson.Check(data, sparsejson.Objects); err != nil {
		return nil, fmt.Errorf("it is no EIP-3076 history: %w", err)
	}
	var f interchangeFile
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, fmt.Errorf("it is damaged, or no EIP-3076 history: %w", err)
	}
	if err := checkNoFieldTwice(data); err != nil {
		return nil, err
	}
	switch m := f.Metadata; {
	case m.Network == nil || f.Data == nil:
		return nil, errors.New("it is no EIP-3076 history, which has a genesis_validators_root and data")
	case m.Version != interchangeVersion:
		return nil, fmt.Errorf("it is of version %.10q, not %s: export it again with a newer client",
			m.Version, interchangeVersion)
	case *m.Network != genesisValidatorsRoot:
		return nil, fmt.Errorf("it is of another network: its genesis validators root is %v, not %v",
			m.Network, genesisValidatorsRoot)
	}
	watermarks := make(map[tbls.PublicKey]duty.Watermark, len(f.Data))
	for i, h := range f.Data {
		watermark, err := h.watermark()
		if err != nil {
			return nil, fmt.Errorf("it is damaged: entry %d has %w", i+1, err)
		}
		watermarks[*h.PublicKey] = watermark.Max(watermarks[*h.PublicKey])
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
		watermark = watermark.Max(duty.Watermark{Slot: *b.Slot + 1})
	}
	for _, v := range h.Votes {
		if v.Source == nil || v.Target == nil || *v.Target == math.MaxUint64 {
			return watermark, errors.New("an attestation with no possible source or target")
		}
		watermark = watermark.Max(duty.Watermark{Source: *v.Source, Target: *v.Target + 1})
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
	f.Metadata.Version, f.Metadata.Network = interchangeVersion, &genesisValidatorsRoot
	for _, key := range slices.SortedFunc(maps.Keys(watermarks), tbls.PublicKey.Compare) {
		watermark, h := watermarks[key], history{&key, []block{}, []vote{}}
		for slot := watermark.Slot - min(slots, watermark.Slot); slot < watermark.Slot; slot++ {
			h.Blocks = append(h.Blocks, block{new(slot)})
		}
		if watermark.Source > 0 || watermark.Target > 0 {
			// Some clients refuse a source that is above its target.
			h.Votes = []vote{{&watermark.Source, new(max(watermark.Source, max(watermark.Target, 1)-1))}}
		}
		f.Data = append(f.Data, h)
	}
	data, err := json.MarshalIndent(f, "", "  ")
	return append(data, '\n'), err
}
