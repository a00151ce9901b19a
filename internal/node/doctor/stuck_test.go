package doctor

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Our clock is an hour fast, and the node's shows slot 100.
func TestAFastClockMakesNoNodeStuck(t *testing.T) {
	chain := &duty.Chain{Genesis: time.Unix(0, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32}
	for head, want := range map[duty.Slot]bool{100: false, 60: true} {
		r := reading{chain: chain, slot: 400, answered: chain.Start(400), offset: -time.Hour, health: beacon.Health{Head: head}}
		if r.stuck() != want {
			t.Errorf("with a head of slot %d, stuck is %v", head, r.stuck())
		}
	}
}
