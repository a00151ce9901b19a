package tunnel

import (
	"testing"
	"time"
)

func TestTheOnlyRelayThatAnswersIsNamed(t *testing.T) {
	drops := func([]byte, func([]byte, time.Duration)) {}
	for dropping, want := range []int{0, 0, 1} {
		inWorld(t, 3, func(w *world) {
			w.corrupt(drops, []int{0, 1}[:dropping]...)
			caller, callee := w.open()
			for range 2 * scoutEvery {
				w.carry(caller, callee, 200)
			}
			if sole := w.ends[0].SoleRelays(); len(sole) != want {
				w.Errorf("with %d of 3 forwarders of no use, %d are named", dropping, len(sole))
			}
		})
	}
}
