package slashing

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// SetSigningLimit ends a generation, and returns its signing limit. The limit is atLeast, or the store's low watermark where that
// is higher. atLeast must cover what the store may have lost: package recovery works that out.
// A generation's first signing limit stays, since it may have been promised.
// The guard forgets the limit at a restart, so it must be in the share database before anyone else hears of it.
func (g *Guard) SetSigningLimit(v *cluster.Validator, atLeast duty.Watermark) duty.Watermark {
	g.mu.Lock()
	defer g.mu.Unlock()
	if promised, limited := g.limits[v.GenerationID()]; limited {
		return promised
	}
	if v.HasSigningLimit() {
		return v.SigningLimit
	}
	limit := atLeast.Max(g.store.Watermark(v.PublicKey)).Max(v.LowWatermark)
	// It is put at an epoch's start, so that each epoch's duties of every kind have one committee.
	limit.Target = max(limit.Target, g.chain.EpochOf(max(limit.Slot, 1)-1)+1)
	limit.Slot = max(limit.Slot, g.chain.FirstSlot(limit.Target))
	g.limits[v.GenerationID()] = limit
	return limit
}

// inGeneration holds a message to the generation's bounds, and to the limit from SetSigningLimit, which v may not show yet.
func (g *Guard) inGeneration(v *cluster.Validator, s duty.Slot, m duty.Message) bool {
	epoch := g.chain.EpochOf(s)
	under := func(b cluster.GenerationBounds) bool {
		return !b.HasSigningLimit() || !b.EndedBefore(epoch) && b.SigningLimit.Max(WatermarkAfter(m)) == b.SigningLimit
	}
	return epoch >= v.LowWatermark.Target && Admits(v.LowWatermark, m) && under(v.GenerationBounds) && under(cluster.GenerationBounds{SigningLimit: g.limits[v.GenerationID()]})
}
