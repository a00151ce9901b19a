package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// GenerationBounds says what one generation of a key's shares may sign. The zero value allows everything.
type GenerationBounds struct {
	Generation   uint32         // how often the key had been reshared
	LowWatermark duty.Watermark // all that the generation signs lies over this
	SigningLimit duty.Watermark // and under this, if HasSigningLimit
	// FirstEpoch is the earliest epoch in any watermark that the generation was ever given, or zero if that is not
	// known. Another image of this operator may have had another watermark than LowWatermark.
	FirstEpoch duty.Epoch
}

// HasSigningLimit reports whether a handover has given the generation an end.
func (b GenerationBounds) HasSigningLimit() bool { return b.SigningLimit.Target != 0 }

// EndedBefore reports whether the generation has ended before an epoch.
func (b GenerationBounds) EndedBefore(e duty.Epoch) bool {
	return b.HasSigningLimit() && e >= b.SigningLimit.Target
}

// GenerationID names one generation of one key.
type GenerationID struct {
	PublicKey  tbls.PublicKey
	Generation uint32
}

// GenerationID names v's generation.
func (v *Validator) GenerationID() GenerationID { return GenerationID{v.PublicKey, v.Generation} }

// sortValidators sorts by index and generation. A Validator is large, so each is moved only once.
// It returns where each lay before.
func sortValidators(validators []Validator) (origins []int32) {
	type key struct {
		index      duty.ValidatorIndex
		generation uint32
		from       int32
	}
	keys := make([]key, len(validators))
	for i := range validators {
		keys[i] = key{validators[i].Index, validators[i].Generation, int32(i)}
	}
	slices.SortFunc(keys, func(a, b key) int {
		if a.index != b.index {
			return cmp.Compare(a.index, b.index)
		}
		return cmp.Compare(a.generation, b.generation)
	})
	origins = make([]int32, len(keys))
	for i := range keys {
		origins[i] = keys[i].from
	}
	for start := range int32(len(keys)) {
		first, to := validators[start], start
		for keys[to].from != start {
			from := keys[to].from
			validators[to], keys[to].from = validators[from], to
			to = from
		}
		validators[to], keys[to].from = first, to
	}
	return origins
}

// During returns the generation of a validator that signs in an epoch, or nil.
func (c *Cluster) During(index duty.ValidatorIndex, e duty.Epoch) (current *Validator) {
	for _, v := range c.Generations(index) {
		if v.LowWatermark.Target <= e {
			current = v
		}
	}
	if current == nil || current.EndedBefore(e) {
		return nil
	}
	return current
}

// Keys is a set of validators' keys.
type Keys map[tbls.PublicKey]bool

// DeleteGenerations deletes every generation of some keys from a map.
func DeleteGenerations[V any](of map[GenerationID]V, keys Keys) {
	maps.DeleteFunc(of, func(id GenerationID, _ V) bool { return keys[id.PublicKey] })
}
