package ledger

import (
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Storage returns what one of our contracts holds at the head, as Solidity lays it out. With that in its genesis, a real
// chain begins with the records and claims that a ledger has taken before Begin.
func (l *Ledger) Storage(contract anchor.Contract) map[duty.Root]duty.Root {
	defer l.enter()()
	state := l.tip().state
	if contract.Address == anchor.Anchor.Address {
		return state.laneSlots()
	}
	slots := map[duty.Root]duty.Root{}
	for key, claim := range state.claims {
		slots[anchor.ClaimSlot(key)] = claim.Stored()
	}
	return slots
}

func (s *state) laneSlots() map[duty.Root]duty.Root {
	slots := map[duty.Root]duty.Root{}
	for lane, tip := range s.lanes {
		for i, slot := range anchor.TipSlots(lane) {
			slots[slot] = tip.Stored()[i]
		}
	}
	return slots
}
