package engine

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// bookedAhead is how far past the present slot the guard is told of the duties that take a lane's leaf.
// Its promises cover the next slot, and a booking must be older than they are to outlast a stall.
const bookedAhead = 3

// bookLanes books the coming slots whose proposers are all known.
// The fork draws its first proposers anew, and a node may not know them until it has a block of the fork.
func (r *roster) bookLanes(present, head duty.Slot) {
	chain := r.cfg.Chain
	if !chain.RulesAt(min(present, head)).HashBased {
		return
	}
	isListed := func(s duty.Slot) bool { return r.listed[dutyList{duty.KindProposal, chain.EpochOf(s)}] }
	leads := chain.PreparationLeads()
	for s := present; s <= present+bookedAhead && isListed(s); s++ {
		r.cfg.Guard.BookLanes(s, r.proposers(s, 0), duty.KindProposal, duty.KindEnvelope)
		if isListed(s + leads[0]) {
			r.cfg.Guard.BookLanes(s, r.proposers(s, leads...), duty.KindProposerPreferences, duty.KindBuilderAuth)
		}
	}
}

// proposers returns each generation of the validators that propose so many slots after one.
func (r *roster) proposers(s duty.Slot, leads ...duty.Slot) (signers []*cluster.Validator) {
	for _, lead := range leads {
		for _, d := range r.others[s+lead] {
			if d.Kind != duty.KindProposal {
				continue
			}
			for _, v := range r.cfg.Cluster.Generations(d.Validator) {
				if v.Izar != nil {
					signers = append(signers, v)
				}
			}
		}
	}
	return signers
}
