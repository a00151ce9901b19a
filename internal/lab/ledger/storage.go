package ledger

import (
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Storage returns what one of our contracts holds at the head, as Solidity lays it out. With that in its genesis, a real
// chain begins with the records and claims that a ledger has taken before Begin.
func (l *Ledger) Storage(contract anchor.Contract) map[duty.Root]duty.Root {
	defer l.enter()()
	return l.tip().state.slotsOf(contract.Address)
}

func (s *state) slotsOf(contract duty.Address) map[duty.Root]duty.Root {
	slots := map[duty.Root]duty.Root{}
	switch contract {
	case anchor.Anchor.Address:
		for lane, tip := range s.lanes {
			for i, slot := range anchor.TipSlots(lane) {
				slots[slot] = tip.Stored()[i]
			}
		}
	case anchor.Claims.Address:
		for key, claim := range s.claims {
			slots[anchor.ClaimSlot(key)] = claim.Stored()
		}
	}
	return slots
}
