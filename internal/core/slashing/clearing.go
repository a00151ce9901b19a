package slashing

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A vault may be from before a handover, and lack its signing limit. So after a start no generation is cleared.
// The guard only keeps and enforces that. Package recovery says what clears a generation, and why.

// Doubts is what one pool's witnesses have left open. An earlier image of this operator may have promised a signing
// limit for an epoch that is named here. Only a plan that we wrote while cleared, for that epoch or later, shows that it has not.
type Doubts struct {
	Limits map[cluster.GenerationID]duty.Epoch
	// DroppedLimit is in doubt for each generation that was dealt before the pool's last takeover, which has this number.
	Takeover     uint64
	DroppedLimit duty.Epoch
}

// SetDoubts clears a pool's generations, also those that come later, but for those that are in doubt.
func (g *Guard) SetDoubts(pool [32]byte, doubts Doubts) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.doubts[pool] = doubts
}

// Clear clears a generation until the next start, whatever the doubts.
func (g *Guard) Clear(v *cluster.Validator) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.beyondDoubt[v.GenerationID()] = true
}

// Unclear takes back what a wrong clearing has left behind: the effect of Clear, and the standing of the last plan.
// That is durable after the next Commit.
func (g *Guard) Unclear(v *cluster.Validator) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.beyondDoubt, v.GenerationID())
	if last := g.store.find(v.PublicKey).plan; last.generation == v.Generation && last.cleared {
		last.cleared = false
		g.store.stage(entry{validator: v.PublicKey, plan: last})
	}
}

// Cleared reports whether a generation may write plans, and sign a block with no plan.
func (g *Guard) Cleared(v *cluster.Validator) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.cleared(v)
}

func (g *Guard) cleared(v *cluster.Validator) bool {
	// A key that no pool has made has no log, and so can never be handed over.
	if v.Pool == [32]byte{} || g.beyondDoubt[v.GenerationID()] {
		return true
	}
	doubts, heard := g.doubts[v.Pool]
	if !heard {
		return false
	}
	limit := doubts.Limits[v.GenerationID()]
	if v.DealtUnder < doubts.Takeover {
		limit = max(limit, doubts.DroppedLimit)
	}
	if limit == 0 {
		return true
	}
	plan, written := g.Written(v)
	return written && g.wroteCleared(v) && g.chain.EpochOf(plan.Slot) >= limit
}

// wroteCleared reports whether we were cleared when we wrote a validator's last plan.
func (g *Guard) wroteCleared(v *cluster.Validator) bool {
	return g.store.find(v.PublicKey).plan.cleared
}

// mayPropose reports whether a generation is cleared, or has found or adopted a plan for a slot's epoch.
func (g *Guard) mayPropose(v *cluster.Validator, s duty.Slot) bool {
	_, planned := g.plan(v, g.chain.EpochOf(s))
	return planned || g.cleared(v)
}
