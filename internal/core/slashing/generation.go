package slashing

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ErrLimitTooLow says that something may have been signed over a proposed signing limit.
var ErrLimitTooLow = errors.New("we may have signed over that watermark")

// CheckSigningLimit fails unless a limit lies over all that the store has seen of a validator.
// What the store may have lost is the concern of package recovery.
func (g *Guard) CheckSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	signed := g.store.Watermark(v.PublicKey)
	if !limit.Covers(signed) {
		return fmt.Errorf("%w: our slashing store has %+v", ErrLimitTooLow, signed)
	}
	// A member whose vault lacks the key hands it over on this check alone.
	g.RevokePasses(max(limit.Target, 1) - 1)
	return nil
}

// limitedGeneration names the pool too, since a key that one pool has stopped may come back in another.
type limitedGeneration struct {
	pool [32]byte
	cluster.GenerationID
}

func limitedOf(v *cluster.Validator) limitedGeneration {
	return limitedGeneration{v.Pool, v.GenerationID()}
}

// SetSigningLimit ends a generation at exactly this limit, or fails as CheckSigningLimit does. A limit never rises.
// The guard forgets the limit at a restart, so it must be in the share database before anyone else hears of it.
func (g *Guard) SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.CheckSigningLimit(v, limit); err != nil {
		return err
	}
	earlier, limited := g.limits[limitedOf(v)]
	if limited {
		limit = limit.Min(earlier)
	}
	g.limits[limitedOf(v)] = limit
	return nil
}

// inGeneration holds a message to the generation's bounds, and to the limit from SetSigningLimit, which v may not show yet.
func (g *Guard) inGeneration(v *cluster.Validator, s duty.Slot, m duty.Message) bool {
	epoch := g.chain.EpochOf(s)
	under := func(b cluster.GenerationBounds) bool {
		return !b.HasSigningLimit() || !b.EndedBefore(epoch) && b.SigningLimit.Max(WatermarkAfter(m)) == b.SigningLimit
	}
	return epoch >= v.LowWatermark.Target && Admits(v.LowWatermark, m) && under(v.GenerationBounds) &&
		under(cluster.GenerationBounds{SigningLimit: g.limits[limitedOf(v)]})
}
