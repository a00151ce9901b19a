package keyapi

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// HandoverTick is the time that a former member is given to judge a request, and to pass its handover on to its fellows.
func HandoverTick(chain *duty.Chain) time.Duration {
	const ticksInEpoch = 32
	return time.Duration(chain.SlotsPerEpoch) * chain.SlotLength / ticksInEpoch
}

// HandoverMargin is how long before the watermark's epoch a request ceases to count that comes with so many handovers.
// Whoever hands over adds one, and so gives its fellows one more tick. Among f+1 is that of an honest member, which has
// told everybody. This is rule 6 of model/clearing.
func HandoverMargin(chain *duty.Chain, f, handovers int) time.Duration {
	return time.Duration(max(0, f+1-handovers)) * HandoverTick(chain)
}
