package slashing

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file carries a pass of the start check over a proven start. Package recovery says why that is safe.

// KeepPasses passes, until the next start, each generation that has its own plan for a later epoch than revoked.
func (g *Guard) KeepPasses(revoked duty.Epoch) {
	g.RevokePasses(revoked)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.keptAfter = revoked
}

// RevokePasses sees to it that no later start keeps a pass by a plan for an epoch, or for an earlier one.
func (g *Guard) RevokePasses(through duty.Epoch) {
	g.store.memory.Lock()
	defer g.store.memory.Unlock()
	if stamper := g.store.stamping.stamper; stamper != nil {
		stamper.Revoke(through)
	}
}

// revokeHalted revokes the passes that halted generations have had. A later start may have a vault that lacks the halt.
func (g *Guard) revokeHalted(halted map[cluster.GenerationID]bool) {
	var last duty.Slot
	for id := range halted {
		last = max(last, g.store.find(id.PublicKey).plan.Slot)
	}
	if last > 0 {
		g.RevokePasses(g.chain.EpochOf(last))
	}
}

func (g *Guard) keepsPass(v *cluster.Validator) bool {
	plan := g.store.find(v.PublicKey).plan
	if !plan.cleared || plan.generation != v.Generation || g.chain.EpochOf(plan.Slot) <= g.keptAfter {
		return false
	}
	if v.HadOtherPool && g.chain.EpochOf(plan.Slot) < v.LowWatermark.Target {
		return false // the plan is of the earlier pool's generation
	}
	view := g.views[v.Pool]
	if v.OfOldLog && !view.Head.Opened && view.Head.LeaseEnd == 0 {
		return false // the start has forgotten when our lease ends
	}
	return !view.Ended[v.GenerationID()] || view.EndsIn[v.GenerationID()] > g.keptAfter+1
}
