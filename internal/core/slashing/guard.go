package slashing

import (
	"errors"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Why a message may not be signed.
var (
	ErrConflict          = errors.New("it conflicts with what was signed before")
	ErrFenced            = errors.New("it may conflict with what was signed and forgotten")
	ErrClosed            = errors.New("its slot is closed")
	ErrOutsideGeneration = errors.New("it lies outside what this committee may sign")
)

// Guard decides what may be signed. It obeys the higher of the store and the fence, and keeps each generation within its bounds.
// The signer and the engine use it at once, and neither waits for the other's disk.
type Guard struct {
	store *Store
	chain *duty.Chain

	mu       sync.Mutex
	fence    fence
	promised duty.Slot                               // peers were told that we sign nothing slashable below this slot
	limits   map[cluster.GenerationID]duty.Watermark // from SetSigningLimit
}

// NewGuard returns a guard with no fence yet. Only before genesis may it stay so.
func NewGuard(store *Store, chain *duty.Chain) *Guard {
	return &Guard{store: store, chain: chain, limits: map[cluster.GenerationID]duty.Watermark{}}
}

// Fence assumes that anything may have been signed up to and including a slot. It replaces the last fence.
func (g *Guard) Fence(s duty.Slot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fence = newFence(g.chain, s)
}

// Hear takes what another member answered to operator self for slot s. An answer counts for no other slot's fence.
func (g *Guard) Hear(s duty.Slot, v *cluster.Validator, self, from cluster.OperatorID, answer duty.Watermark) {
	g.mu.Lock()
	defer g.mu.Unlock()
	other, own := v.X(from), v.X(self)
	if g.fence.tallies == nil || s != g.fence.slot || other == 0 || own == 0 || other == own {
		return
	}
	if other > own {
		other-- // we have no place among the others
	}
	g.fence.hear(v, other-1, answer)
}

// Vouch drops the fence to the store, on a person's word that the disk holds all that was ever signed.
func (g *Guard) Vouch() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fence.vouch()
}

// CloseThrough refuses all that is slashable up to slot s from now on, so that Watermark is the last word on it.
func (g *Guard) CloseThrough(s duty.Slot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.promised = max(g.promised, s+1)
}

// Open reports whether anything of a kind may be signed in a slot.
func (g *Guard) Open(s duty.Slot, k duty.Kind) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.open(s, k)
}

// A low watermark says nothing of what cannot be slashed, so a promise does not close the slot to that.
func (g *Guard) open(s duty.Slot, k duty.Kind) bool {
	return s >= g.fence.worst.Slot && (s >= g.promised || !k.Slashable())
}

// Watermark returns what we obey and answer for a validator.
func (g *Guard) Watermark(v *cluster.Validator) duty.Watermark {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.watermark(v)
}

func (g *Guard) watermark(v *cluster.Validator) duty.Watermark {
	return g.store.Watermark(v.PublicKey).Max(g.fence.watermark(v)).Max(v.LowWatermark)
}

// Allows returns why a validator may not sign a message in slot s.
func (g *Guard) Allows(v *cluster.Validator, s duty.Slot, m duty.Message) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.allows(v, s, m)
}

func (g *Guard) allows(v *cluster.Validator, s duty.Slot, m duty.Message) error {
	switch {
	case !g.open(s, m.Kind()):
		return ErrClosed
	case !g.inGeneration(v, s, m):
		return ErrOutsideGeneration
	case !admits(g.store.Watermark(v.PublicKey), m):
		return ErrConflict
	case !admits(g.fence.watermark(v), m):
		return ErrFenced
	}
	return nil
}

// Holders returns the members whose answers, or silence, keep the fence too high for a message.
// There are none if the fence admits it. holders[:answered] have answered, and the rest are silent.
func (g *Guard) Holders(v *cluster.Validator, self cluster.OperatorID, m duty.Message) (holders []cluster.OperatorID, answered int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if admits(g.fence.worst, m) || admits(g.fence.watermark(v), m) {
		return nil, 0
	}
	t, other := g.fence.tallies[v.GenerationID()], 0
	for _, id := range v.Operators {
		if id != self {
			if t == nil || t.heard&(1<<other) == 0 {
				holders = append(holders, id)
			} else if !admits(t.answers[other], m) {
				holders, answered = slices.Insert(holders, answered, id), answered+1
			}
			other++
		}
	}
	return holders, answered
}

// Record checks a message and, if it is allowed, rules out all that conflicts with it.
// It may be signed once Commit has succeeded.
func (g *Guard) Record(v *cluster.Validator, s duty.Slot, m duty.Message) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.allows(v, s, m); err != nil {
		return err
	}
	if after := watermarkAfter(m); after != (duty.Watermark{}) {
		g.store.Raise(v.PublicKey, after)
	}
	return nil
}

// Commit makes all that was recorded durable.
func (g *Guard) Commit() error { return g.store.Commit() }

// admits holds the slashing rules. Targets only rise, so no vote is a double or is
// surrounded by an earlier one; sources never fall, so none surrounds an earlier one.
func admits(f duty.Watermark, m duty.Message) bool {
	switch m := m.(type) {
	case duty.Attestation:
		return m.Source.Epoch >= f.Source && m.Target.Epoch >= f.Target
	case duty.Header:
		return m.Slot >= f.Slot
	}
	return !m.Kind().Slashable()
}

// watermarkAfter returns the low watermark that rules out all that conflicts with a message.
func watermarkAfter(m duty.Message) duty.Watermark {
	switch m := m.(type) {
	case duty.Attestation:
		return duty.Watermark{Source: m.Source.Epoch, Target: m.Target.Epoch + 1}
	case duty.Header:
		return duty.Watermark{Slot: m.Slot + 1}
	}
	return duty.Watermark{}
}
