package anchor

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Clock turns a block's time into slots and epochs. It goes by the chain spec alone, so all readers agree.
//
// A block's time is in whole seconds, and rises with every block. So on a test network whose slot is no whole number of
// seconds, block time counts each slot as the next whole number, and runs ahead of real time. Moment undoes that.
//
// A time before genesis lies in slot 0. Records that a test network begins with have time 0.
type Clock struct {
	genesis  uint64
	slotMS   uint64
	perEpoch uint64
}

// NewClock returns a chain's clock. Without a genesis time, it can read only time 0.
func NewClock(spec duty.ChainSpec) Clock {
	return Clock{uint64(spec.GenesisTime), uint64(spec.SlotMS), uint64(spec.SlotsPerEpoch)}
}

func (c Clock) secondsPerSlot() uint64 { return (c.slotMS + 999) / 1000 }

// Slot returns the slot of a block.
func (c Clock) Slot(blockTime uint64) duty.Slot {
	return duty.Slot((max(blockTime, c.genesis) - c.genesis) / c.secondsPerSlot())
}

// Epoch returns the epoch of a block.
func (c Clock) Epoch(blockTime uint64) duty.Epoch {
	return duty.Epoch(uint64(c.Slot(blockTime)) / c.perEpoch)
}

// Reach returns the epoch of the slot after a block. No later block can be of an earlier epoch.
func (c Clock) Reach(blockTime uint64) duty.Epoch {
	return duty.Epoch((uint64(c.Slot(blockTime)) + 1) / c.perEpoch)
}

// MostFinalityLag is how many epochs the reach may lie behind the present on a chain that finalises. It is two as a
// rule. An empty slot at an epoch's edge adds one, and so do the moments before we have read a new epoch's checkpoint.
const MostFinalityLag = 4

// Moment returns the real time at which a block's slot began. Use it for delays. Time 0 stays the Unix epoch.
func (c Clock) Moment(blockTime uint64) time.Time {
	if blockTime < c.genesis || c.genesis == 0 {
		return time.Unix(int64(blockTime), 0)
	}
	return time.UnixMilli(int64(1000*c.genesis + uint64(c.Slot(blockTime))*c.slotMS))
}

// BlockTime returns the time of a slot's block.
func (c Clock) BlockTime(s duty.Slot) uint64 { return c.genesis + uint64(s)*c.secondsPerSlot() }

// FirstSlot returns the slot that starts an epoch.
func (c Clock) FirstSlot(e duty.Epoch) duty.Slot { return duty.Slot(uint64(e) * c.perEpoch) }
