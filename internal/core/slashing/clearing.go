package slashing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A vault may be from before a handover, and lack its signing limit. So after a start no generation is cleared.
// The guard only keeps and enforces that. Package recovery says what clears a generation, and why.

// Doubts is what one pool's witnesses have left open. An earlier image of this operator may have promised a signing
// limit for an epoch that is named here. Only a plan for that epoch or later shows that it has not, and only one that we
// wrote while cleared, and knowing of the watermarks.
type Doubts struct {
	Limits map[cluster.GenerationID]duty.Epoch
	// Known has the epoch of each watermark that we know of, once.
	Known map[cluster.GenerationID][]duty.Epoch
	// Next is the epoch after the start's. A known watermark for it is in doubt from that epoch on.
	Next duty.Epoch
	// DroppedLimit is in doubt for each generation that was dealt before the pool's last takeover, which has this number.
	Takeover     uint64
	DroppedLimit duty.Epoch
}

// knownUpTo counts a generation's known watermarks up to an epoch, as far as a stored plan can.
func (d Doubts) knownUpTo(id cluster.GenerationID, last duty.Epoch) (known uint8) {
	for _, epoch := range d.Known[id] {
		if epoch <= last && known < mostKnown {
			known++
		}
	}
	return known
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
		last.cleared, last.known = false, 0
		g.store.stage(entry{validator: v.PublicKey, plan: last})
	}
}

// Cleared reports whether a generation may write plans, and sign a block with no plan.
func (g *Guard) Cleared(v *cluster.Validator) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.cleared(v)
}

func (g *Guard) cleared(v *cluster.Validator) bool { return g.clearedFor(v, g.latestEpoch) }

// clearedFor may be asked about an epoch that we have yet to enter.
func (g *Guard) clearedFor(v *cluster.Validator, epoch duty.Epoch) bool {
	if v.Pool == [32]byte{} {
		return false // with no pool, no log can show whether the key has left us
	}
	if g.beyondDoubt[v.GenerationID()] {
		return true
	}
	doubts, heard := g.doubts[v.Pool]
	if !heard {
		return false
	}
	id := v.GenerationID()
	limit := doubts.Limits[id]
	if max(epoch, g.latestEpoch) >= doubts.Next && slices.Contains(doubts.Known[id], doubts.Next) {
		limit = max(limit, doubts.Next)
	}
	known := doubts.knownUpTo(id, limit)
	if v.DealtUnder < doubts.Takeover {
		limit = max(limit, doubts.DroppedLimit)
	}
	if limit == 0 {
		return true
	}
	plan, written := g.Written(v)
	// A plan that has counted fewer watermarks was written while one of them was lost.
	aware := g.store.find(v.PublicKey).plan.known >= known
	return written && g.wroteCleared(v) && aware && g.chain.EpochOf(plan.Slot) >= limit
}

// wroteCleared reports whether we were cleared when we wrote a validator's last plan.
func (g *Guard) wroteCleared(v *cluster.Validator) bool {
	return g.store.find(v.PublicKey).plan.cleared
}

// mayPropose reports whether a generation is cleared, or has found or adopted a plan for a slot's epoch.
func (g *Guard) mayPropose(v *cluster.Validator, s duty.Slot) bool {
	epoch := g.chain.EpochOf(s)
	_, planned := g.plan(v, epoch)
	return planned || g.clearedFor(v, epoch)
}
