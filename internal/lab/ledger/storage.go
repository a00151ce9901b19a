package ledger

import (
	"encoding/binary"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Storage returns what one of our contracts holds at the head, as Solidity lays it out. With that in its genesis, a real
// chain begins with the records and claims that a ledger has taken before Begin.
func (l *Ledger) Storage(contract anchor.Contract) map[duty.Root]duty.Root {
	defer l.enter()()
	slots, state := map[duty.Root]duty.Root{}, l.tip().state
	// Each contract's one mapping has position 0.
	slotOf := func(key []byte) duty.Root { return anchor.Keccak(make([]byte, 32-len(key)), key, make([]byte, 32)) }
	if contract.Address == anchor.Claims.Address {
		for key, claim := range state.claims {
			slots[slotOf(key[:])] = duty.Root(append(binary.BigEndian.AppendUint32(nil, claim.Count), claim.Holder[:]...))
		}
		return slots
	}
	for lane, tip := range state.lanes {
		var numbers duty.Root
		binary.BigEndian.PutUint64(numbers[16:], tip.LastBlock)
		binary.BigEndian.PutUint64(numbers[24:], tip.Count)
		slot := slotOf(lane[:])
		slots[slot], slots[nextSlot(slot)] = duty.Root(tip.Word), numbers
	}
	return slots
}

func nextSlot(slot duty.Root) duty.Root {
	for i := len(slot) - 1; i >= 0; i-- {
		if slot[i]++; slot[i] != 0 {
			break
		}
	}
	return slot
}
