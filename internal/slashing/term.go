package slashing

import (
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
)

// Cap ends a term, and returns its ceiling: all that we have signed or will sign in it lies under that. It is the
// one asked for, unless we may have signed higher. A term's first ceiling stays, since it may have been promised.
// The guard forgets it at a restart, so it must be on disk, as the term's, before anyone else hears of it.
func (g *Guard) Cap(v *cluster.Validator, asked Floor) Floor {
	g.mu.Lock()
	defer g.mu.Unlock()
	if promised, capped := g.ceilings[v.TermID()]; capped {
		return Floor(promised)
	}
	if v.Capped() {
		return Floor(v.Ceiling)
	}
	ceiling := asked.Max(g.floor(v))
	// It is put at an epoch's start, so that each epoch's duties of every kind have one committee.
	ceiling.Target = max(ceiling.Target, g.chain.EpochOf(max(ceiling.Slot, 1)-1)+1)
	ceiling.Slot = max(ceiling.Slot, g.chain.FirstSlot(ceiling.Target))
	g.ceilings[v.TermID()] = cluster.Floor(ceiling)
	return ceiling
}

// inTerm holds a message to the term's bounds, and to the ceiling from Cap, which the term may not show yet.
func (g *Guard) inTerm(v *cluster.Validator, s duty.Slot, m duty.Message) bool {
	epoch := g.chain.EpochOf(s)
	under := func(t cluster.Term) bool {
		return !t.Capped() || !t.Over(epoch) && Floor(t.Ceiling).Max(floorAfter(m)) == Floor(t.Ceiling)
	}
	return epoch >= v.Floor.Target && Floor(v.Floor).admits(m) && under(v.Term) && under(cluster.Term{Ceiling: g.ceilings[v.TermID()]})
}
