package slashing

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Plan is the one slot in which a validator attests in that slot's epoch, and the one source epoch that it names.
// The guard only keeps and enforces plans. Package recovery says when one may be written or adopted, and why that is safe.
type Plan struct {
	Slot   duty.Slot
	Source duty.Epoch
}

// WritePlan stages a plan of our own for the next Commit, and reports whether it did. It refuses a plan that
// lies outside the generation's bounds. It never replaces a plan for the same epoch and generation, or for a later one.
func (g *Guard) WritePlan(v *cluster.Validator, p Plan) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	epoch, last := g.chain.EpochOf(p.Slot), g.store.plan(v.PublicKey)
	lastEpoch := g.chain.EpochOf(last.Slot)
	if last.written && (lastEpoch > epoch || lastEpoch == epoch && last.generation >= v.Generation) {
		return false
	}
	if !g.inGeneration(v, p.Slot, duty.Attestation{Source: duty.Checkpoint{Epoch: p.Source}, Target: duty.Checkpoint{Epoch: epoch}}) {
		return false
	}
	g.store.stage(entry{validator: v.PublicKey, plan: storedPlan{p, v.Generation, true}})
	return true
}

// Written returns the last plan of our own that the store has for a generation, whatever its epoch.
func (g *Guard) Written(v *cluster.Validator) (Plan, bool) {
	last := g.store.plan(v.PublicKey)
	return last.Plan, last.written && last.generation == v.Generation
}

// Adopt has a generation follow the other members' plan, in place of any that we wrote for that epoch.
func (g *Guard) Adopt(v *cluster.Validator, p Plan) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.adopted[v.GenerationID()] = p
}

// Plan returns the plan that a generation follows in an epoch.
func (g *Guard) Plan(v *cluster.Validator, epoch duty.Epoch) (Plan, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.plan(v, epoch)
}

func (g *Guard) plan(v *cluster.Validator, epoch duty.Epoch) (Plan, bool) {
	if p, adopted := g.adopted[v.GenerationID()]; adopted && g.chain.EpochOf(p.Slot) == epoch {
		return p, true
	}
	p, written := g.Written(v)
	return p, written && g.chain.EpochOf(p.Slot) == epoch
}

func (g *Guard) followsPlan(v *cluster.Validator, vote duty.Attestation) error {
	switch p, planned := g.plan(v, vote.Target.Epoch); {
	case !planned:
		return ErrFenced
	case vote.Slot != p.Slot || vote.Source.Epoch != p.Source:
		return ErrOffPlan
	}
	return nil
}

// Watermark returns the store's low watermark for a validator.
func (g *Guard) Watermark(v *cluster.Validator) duty.Watermark { return g.store.Watermark(v.PublicKey) }
