package cluster

import (
	"cmp"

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

func byIndexAndGeneration(a, b Validator) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Generation, b.Generation))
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
