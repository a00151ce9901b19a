package slashing

import (
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has what more the start check asks of a generation from a pool's old log, until its key is migrated.
// Restored witnesses or a takeover can hide a move from that log, and the migration can halt a key at any time.

// idleEpochs is for how many epochs a plan or a vote shows that a key is still ours.
const idleEpochs = 2

// restMark is an adopted plan of no generation. It stands for the plans that a key may have had while the disk lay idle.
var restMark = storedPlan{generation: math.MaxUint32, written: true}

// NoteStart takes the epoch of a start. Call it before any plan is written or adopted.
//
// A store with no recent plan may be an old image. Each of its keys with no plan then gets the restMark, which is durable
// no later than the next plan. So plans for other keys never make that image look current.
func (g *Guard) NoteStart(start duty.Epoch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.startEpoch = start
	g.store.memory.Lock()
	defer g.store.memory.Unlock()
	showsWork := func(e entry) bool { return e.plan.cleared && g.isRecent(e.plan) || g.isRecent(e.adopted) }
	if start <= idleEpochs || slices.ContainsFunc(g.store.table.entries, showsWork) {
		return
	}
	for _, e := range g.store.table.entries {
		if !e.plan.written && !e.adopted.written && e.history.complete {
			g.store.stageLocked(entry{validator: e.validator, adopted: restMark})
		}
	}
}

// NoteHandover takes the epoch from which a vault shows an earlier generation of a key as ended. If the key has no plan,
// only its watermark can tell a later start that an older vault is back. The note is durable after the next Commit.
func (s *Store) NoteHandover(validator tbls.PublicKey, end duty.Epoch) {
	if stored := s.find(validator); !stored.plan.written && !stored.adopted.written && stored.history.complete {
		s.Raise(validator, duty.Watermark{Target: end})
	}
}

func (g *Guard) isRecent(p storedPlan) bool {
	return p.written && g.chain.EpochOf(p.Slot)+idleEpochs >= g.startEpoch
}

// NoteVouch lets a person's vouch stand for a vote in the latest epoch. It never stands for a lease: stuck nodes look just
// like a chain that stands still.
func (g *Guard) NoteVouch(pool [32]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vouchedIn[pool] = g.latestEpoch
}

// TrustsViews reports whether views can pass a generation. If not, only 2f+1 plans or a vouch can.
func (g *Guard) TrustsViews(v *cluster.Validator) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.trustsViews(v)
}

func (g *Guard) trustsViews(v *cluster.Validator) bool {
	view := g.views[v.Pool]
	if !v.OfOldLog || view.HasOpening && view.Migrated[v.PublicKey] {
		return true
	}
	if view.LacksOurEntries {
		return false
	}
	tookOfficeLately := v.LowWatermark.Target+idleEpochs >= g.startEpoch
	return tookOfficeLately || g.plannedLately(v) || g.wasNeverActive(v)
}

// plannedLately reports whether the store has a plan of a generation from at most idleEpochs before the start.
func (g *Guard) plannedLately(v *cluster.Validator) bool {
	isRecent := func(p storedPlan) bool { return p.generation == v.Generation && g.isRecent(p) }
	stored := g.store.find(v.PublicKey)
	return stored.plan.cleared && isRecent(stored.plan) || isRecent(stored.adopted)
}

// wasNeverActive reports whether a store that is older than the share has no plan for its key, has never lain idle, and
// has seen no handover.
func (g *Guard) wasNeverActive(v *cluster.Validator) bool {
	stored := g.store.find(v.PublicKey)
	hasEnded := stored.watermark.Target > v.LowWatermark.Target
	return !stored.plan.written && !stored.adopted.written && stored.history.covers(v.Generation) && !hasEnded
}

// mayBeHalted reports whether a migration may have halted a key unseen, and either our lease has ended, or the key has been
// silent for long enough to pass a doppelganger check elsewhere.
// The watermark's target is the epoch after that of the last vote.
func (g *Guard) mayBeHalted(v *cluster.Validator) bool {
	if !v.OfOldLog {
		return false
	}
	head := g.views[v.Pool].Head
	if head.Epoch+1 >= g.latestEpoch {
		return false
	}
	if head.HasLeaseEnded(g.latestEpoch) {
		return true
	}
	isVouched := g.vouchedIn[v.Pool]+1 >= g.latestEpoch
	return !head.Opened && !isVouched && g.store.Watermark(v.PublicKey).Target+idleEpochs <= g.latestEpoch
}
