package duty

import (
	"testing"
	"time"
)

func TestUntilDueEndsAtADeadlineAndIsBounded(t *testing.T) {
	const s = time.Second
	chain := &Chain{Genesis: time.Unix(1e9, 0), SlotLength: 12 * s, SlotsPerEpoch: 32, Deadline: 8 * s}
	chain.SetForks([]Fork{{Name: Fulu}})
	for _, c := range []struct {
		at    time.Duration
		every Slot
		want  time.Duration
	}{{0, 1, 8 * s}, {8 * s, 1, 12 * s}, {11 * s, 1, 9 * s}, {8 * s, 4, 48 * s}, {13 * s, 4, 43 * s}, {-time.Hour, 4, 48 * s}} {
		if got := chain.UntilDue(chain.Genesis.Add(c.at), c.every); got != c.want {
			t.Errorf("%v after genesis, every %d slots: got %v, want %v", c.at, c.every, got, c.want)
		}
	}
}
