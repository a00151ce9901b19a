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
	if term := g.termOf(v); term.Capped() {
		return Floor(term.Ceiling)
	}
	ceiling := asked.Max(g.floor(v))
	// It is put at an epoch's start, so that each epoch's duties of every kind have one committee.
	ceiling.Target = max(ceiling.Target, g.chain.EpochOf(max(ceiling.Slot, 1)-1)+1)
	ceiling.Slot = max(ceiling.Slot, g.chain.FirstSlot(ceiling.Target))
	g.ceilings[v.TermID()] = cluster.Floor(ceiling)
	return ceiling
}

// termOf holds a term to the ceiling that we promised, even if it has been given another since.
func (g *Guard) termOf(v *cluster.Validator) cluster.Term {
	term := v.Term
	if promised, capped := g.ceilings[v.TermID()]; capped {
		term.Ceiling = promised
	}
	return term
}

func (g *Guard) inTerm(v *cluster.Validator, s duty.Slot, m duty.Message) bool {
	term, epoch := g.termOf(v), g.chain.EpochOf(s)
	if epoch < term.Floor.Target || !Floor(term.Floor).admits(m) {
		return false
	}
	ceiling := Floor(term.Ceiling)
	return !term.Capped() || epoch < ceiling.Target && ceiling.Max(floorAfter(m)) == ceiling
}
