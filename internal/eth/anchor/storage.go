package anchor

import (
	"encoding/binary"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file says where Solidity keeps the contracts' state. Each contract's one mapping has position 0.

func slotOf(key []byte) duty.Root { return Keccak(cell(key), number(0)) }

// TipSlots returns the slots of Anchor that hold a lane's tip.
func TipSlots(lane Lane) [2]duty.Root {
	first := slotOf(lane[:])
	second := first
	for i := len(second) - 1; i >= 0; i-- {
		if second[i]++; second[i] != 0 {
			break
		}
	}
	return [2]duty.Root{first, second}
}

// Stored returns what those slots hold.
func (t Tip) Stored() [2]duty.Root {
	var numbers duty.Root
	binary.BigEndian.PutUint64(numbers[16:], t.LastBlock)
	binary.BigEndian.PutUint64(numbers[24:], t.Count)
	return [2]duty.Root{duty.Root(t.Word), numbers}
}

// StoredTip is the reverse of Stored.
func StoredTip(held [2]duty.Root) Tip {
	return Tip{Word(held[0]), binary.BigEndian.Uint64(held[1][24:]), binary.BigEndian.Uint64(held[1][16:])}
}

// ClaimSlot returns the slot of Claims that holds a claim key's claim.
func ClaimSlot(key duty.Address) duty.Root { return slotOf(key[:]) }

// Stored returns what that slot holds.
func (c Claim) Stored() duty.Root { return duty.Root(c.encode()) }

// StoredClaim is the reverse of Stored.
func StoredClaim(held duty.Root) Claim { return decodeClaim(held) }
