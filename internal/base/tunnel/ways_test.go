package tunnel

import (
	"testing"
	"time"
)

func TestOnlyTheRelaysThatAnswerAreNamed(t *testing.T) {
	drops := func([]byte, func([]byte, time.Duration)) {}
	for dropping, want := range []int{3, 2, 1} {
		inWorld(t, 3, func(w *world) {
			w.corrupt(drops, []int{0, 1}[:dropping]...)
			caller, callee := w.open()
			for range 2 * scoutEvery {
				w.carry(caller, callee, 200)
			}
			if ways := w.ends[0].Ways(); len(ways) != 1 || len(ways[0]) != want {
				w.Errorf("with %d of 3 forwarders of no use, these are named: %x", dropping, ways)
			}
		})
	}
}
