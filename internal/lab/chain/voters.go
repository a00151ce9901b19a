package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// firstStranger is the index of the first validator that only fills a committee. The registry has none of them.
const firstStranger = 1 << 40

// seat returns the indices of a committee's validators, by position.
func seat(length int, ours []ethspec.Member) []string {
	indices := make([]string, length)
	for position := range indices {
		indices[position] = fmt.Sprint(uint64(firstStranger) + uint64(position))
	}
	for _, m := range ours {
		indices[m.Position] = fmt.Sprint(m.Validator)
	}
	return indices
}

// beaconCommittee lists only one committee, and only if it holds our validators.
func (s *server) beaconCommittee(c *call) error {
	slot, errSlot := c.number("slot")
	index, errIndex := c.number("index")
	if err := cmp.Or(errSlot, errIndex); err != nil {
		return err
	}
	data := []object{}
	for _, committee := range s.world.Committees(duty.Slot(slot)) {
		if committee.Kind == ethspec.Aggregate && committee.Index == index {
			members := seat(committee.Length, committee.Members)
			data = append(data, object{"index": fmt.Sprint(index), "slot": fmt.Sprint(slot), "validators": members})
		}
	}
	return c.sendState(data)
}

func (s *server) syncCommittee(c *call) error {
	epoch, err := c.number("epoch")
	if err != nil {
		return err
	}
	members := seat(ethspec.SyncCommitteeSize, s.world.syncCommittee(duty.Epoch(epoch)))
	subnets := slices.Collect(slices.Chunk(members, ethspec.SyncSubnetSize))
	return c.sendState(object{"validators": members, "validator_aggregates": subnets})
}
