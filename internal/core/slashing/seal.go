package slashing

import (
	"errors"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the seal rule of package recovery. A sealed plan promises that no image of this operator gives a signing
// limit for its generation in its epoch. model/seal searches the rule.

// ErrSealed says that a handover waits for the next epoch.
var ErrSealed = errors.New("we may have promised to hand this key over to nobody in this epoch, so it waits for the next")

// OldReaders says how far v0.3.1 can read a pool's log. That release keeps no promise, and an image of it may be restored.
// Nobody may change its map.
type OldReaders struct {
	// ReadNothing says that they refuse the pool's definition. The other fields are then zero.
	ReadNothing bool
	// ReadOn says that they can read all that is final so far.
	ReadOn bool
	// StopIn is otherwise the epoch of the first record that they cannot read. That record is final.
	StopIn duty.Epoch
	// SeeEnd has the generations that an earlier switch ends. They can hand those over, so no image seals them.
	SeeEnd map[cluster.GenerationID]bool
}

// SetOldReaders takes what a pool's final log shows, in the place of what it showed before. That holds through every start.
func (g *Guard) SetOldReaders(pool [32]byte, old OldReaders) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.oldReaders[pool] = old
}

// hasOldSource reports whether a plan's source is one with which our node would allow no handover anyway.
func (g *Guard) hasOldSource(p Plan) bool { return p.Source+1 < g.chain.EpochOf(p.Slot) }

// seals reports whether a generation's first plan for an epoch is sealed. It is always free to say no.
func (g *Guard) seals(v *cluster.Validator, p Plan) bool {
	if !g.hasOldSource(p) {
		return false
	}
	before, written := g.Written(v)
	old, known := g.oldReaders[v.Pool]
	_, limited := g.limits[limitedOf(v)]
	return written && g.chain.EpochOf(before.Slot)+1 == g.chain.EpochOf(p.Slot) && g.hasOldSource(before) &&
		known && !old.ReadOn && !old.SeeEnd[v.GenerationID()] && !limited && !v.HasSigningLimit()
}

// MayBeSealed reports whether any image may have sealed an epoch for a generation. We need hold no share of that.
// owned says that no other image has planned the epoch.
func (g *Guard) MayBeSealed(v *cluster.Validator, epoch duty.Epoch, owned bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.oldReaders[v.Pool].SeeEnd[v.GenerationID()] {
		return false
	}
	last := g.store.find(v.PublicKey).plan
	lastEpoch, isSame := g.chain.EpochOf(last.Slot), last.written && last.generation == v.Generation
	if last.written && lastEpoch == epoch {
		return last.sealed || !isSame
	}
	return !owned && (!isSame || lastEpoch+1 != epoch || g.hasOldSource(last.Plan))
}

// foundSeal reports whether a generation's last plan is sealed for the start epoch, by our clocks and by the peers'.
// While those are unknown, nothing is planned and nothing slashable is signed.
func (g *Guard) foundSeal(v *cluster.Validator, last storedPlan) bool {
	if !last.sealed {
		return false
	}
	first := g.firstOpenFor(v.Operators)
	if first == closed {
		first = g.firstOpen
	}
	return g.chain.EpochOf(first-1) == g.chain.EpochOf(last.Slot)
}
