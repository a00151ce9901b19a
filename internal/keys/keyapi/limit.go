package keyapi

import (
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// MaxHandoverTime is the most time that a pool may leave its former members to answer, before their signing limit.
	MaxHandoverTime = 10 * time.Minute
	// MaxLimitDelay is how many epochs later than asked a former member's signing limit may be. Without this bound,
	// a Byzantine member could postpone the new committee's start for ever.
	MaxLimitDelay = 2
)

// CheckLimit returns an error if a signing limit lies further ahead than the clock allows.
//
// A signing limit becomes the next generation's low watermark, which never comes down. So a limit in the far future
// would stop the validator for good. The pool and each member check it, each by its own clock and chain spec.
func CheckLimit(chain *duty.Chain, now time.Time, limit duty.Watermark) error {
	// The pool rounds up to an epoch's start, and its clock may be in the epoch after ours.
	const rounding = 2
	slot, _ := chain.SlotAt(now)
	present := chain.EpochOf(slot)
	lastAnswer, _ := chain.SlotAt(now.Add(MaxHandoverTime))
	latestTarget := chain.EpochOf(lastAnswer) + rounding + MaxLimitDelay

	// The former members' last votes have target limit.Target-1, and a source lies before its target.
	highestSource := max(limit.Target, present+1, 2) - 2
	if limit.Target > latestTarget || limit.Slot > chain.FirstSlot(latestTarget) || limit.Source > highestSource {
		return fmt.Errorf("a signing limit with source %d, target %d and slot %d lies too far ahead of epoch %d: "+
			"check the clocks", limit.Source, limit.Target, limit.Slot, present)
	}
	return nil
}
