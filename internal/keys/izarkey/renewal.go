package izarkey

import (
	"fmt"
	"time"
)

// renewalNotice is how long before a key's end a person is told. A key that was made for less is told of at three quarters.
const renewalNotice = 180 * 24 * time.Hour

// Life returns the epoch from which the key is due for renewal, and the first in which it cannot do every duty.
func (c *Certificate) Life(slotsPerEpoch uint64, slot time.Duration) (renewFrom, end uint64) {
	layout := c.Charter.Layout
	end = min(layout.End(), (c.VRFFrom+c.VRFSlots)/slotsPerEpoch)
	notice := min(uint64(renewalNotice/slot)/slotsPerEpoch, (end-min(end, layout.Anchor))/4)
	return end - notice, end
}

// WhyWorn says why its leavers make a key due for renewal. It is empty if they do not.
func (ls Lineups) WhyWorn() string {
	if seats := ls.SeatsWithLeavers(); seats > 1 {
		return fmt.Sprintf("members have left %d of its seats, and three seats' secrets are the whole key", seats)
	}
	return ""
}
