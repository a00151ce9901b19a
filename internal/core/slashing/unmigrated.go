package slashing

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has what more the start check asks of a generation from a pool's old log, until that pool is migrated.
// Restored witnesses or a takeover can hide a move from that log, and the migration can halt a key at any time.

// idleEpochs is for how many epochs a plan or a vote shows that a key is still ours.
const idleEpochs = 2

// poolCommittee names the keys that the same members hold in one pool.
type poolCommittee struct {
	pool    [32]byte
	members string
}

func committeeOf(v *cluster.Validator) poolCommittee {
	members := make([]byte, 0, 4*len(v.Operators))
	for _, id := range v.Operators {
		members = order.AppendUint32(members, uint32(id))
	}
	return poolCommittee{v.Pool, string(members)}
}

// NoteStart takes the epoch of a start, and the generations in the vault. Call it before any plan is written or adopted.
func (g *Guard) NoteStart(start duty.Epoch, generations []*cluster.Validator) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.startEpoch = start
	for _, v := range generations {
		if !v.OfOldLog {
			continue
		}
		if committee := committeeOf(v); !g.atWork[committee] && g.plannedLately(v) {
			g.atWork[committee] = true
		}
	}
}

// NoteVouch lets a person's vouch stand for a reading of a pool's lane in the latest epoch.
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
	if !v.OfOldLog || g.views[v.Pool].HasOpening {
		return true
	}
	tookOfficeLately := v.LowWatermark.Target+idleEpochs >= g.startEpoch
	return tookOfficeLately || g.plannedLately(v) || g.wasNeverActive(v) && g.atWork[committeeOf(v)]
}

// plannedLately reports whether the store has a plan of a generation from at most idleEpochs before the start.
func (g *Guard) plannedLately(v *cluster.Validator) bool {
	isRecent := func(p storedPlan) bool {
		return p.written && p.generation == v.Generation && g.chain.EpochOf(p.Slot)+idleEpochs >= g.startEpoch
	}
	stored := g.store.find(v.PublicKey)
	return stored.plan.cleared && isRecent(stored.plan) || isRecent(stored.adopted)
}

// wasNeverActive reports whether a store that is older than the share has no plan for its key.
func (g *Guard) wasNeverActive(v *cluster.Validator) bool {
	stored := g.store.find(v.PublicKey)
	return !stored.plan.written && !stored.adopted.written && stored.history.covers(v.Generation)
}

// mayBeHalted reports whether a migration may have halted a key unseen, and either our lease has ended, or the key has been
// silent for long enough to pass a doppelganger check elsewhere.
// The watermark's target is the epoch after that of the last vote.
func (g *Guard) mayBeHalted(v *cluster.Validator) bool {
	if !v.OfOldLog {
		return false
	}
	head := g.views[v.Pool].Head
	if head.Opened || max(head.Epoch, g.vouchedIn[v.Pool])+1 >= g.latestEpoch {
		return false
	}
	if head.LeaseEnd != 0 && head.LeaseEnd <= g.latestEpoch {
		return true
	}
	return g.store.Watermark(v.PublicKey).Target+idleEpochs <= g.latestEpoch
}
