package keyapi

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestALimitMayLieOnlyAFewEpochsAhead(t *testing.T) {
	chain := &duty.Chain{Genesis: time.Unix(1000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32}
	now := chain.Start(chain.FirstSlot(100))
	for limit, allowed := range map[duty.Watermark]bool{
		{}:                                     true,
		{Source: 99, Target: 101, Slot: 3232}:  true,
		{Source: 99, Target: 100, Slot: 3200}:  true,
		{Source: 100, Target: 101, Slot: 3232}: false,
		{Source: 103, Target: 105, Slot: 3360}: true,
		{Source: 104, Target: 105, Slot: 3360}: false,
		{Source: 99, Target: 106, Slot: 3232}:  false,
		{Source: 99, Target: 101, Slot: 3361}:  false,
	} {
		if err := CheckLimit(chain, now, limit); (err == nil) != allowed {
			t.Errorf("%+v: %v", limit, err)
		}
	}
}
