package operator

import (
	"testing"
	"time"
)

func TestAClockThatHasWaitedForItsLinkIsNotSent(t *testing.T) {
	told := time.Unix(1_800_000_000, 5)
	frame := clockFrame(told, 7)
	if got, genesis, isClock := clockIn(frame); !isClock || !got.Equal(told) || genesis != 7 {
		t.Errorf("the frame has the clock %v", got)
	}
	for waited, want := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		now := func() time.Time { return told.Add(waited) }
		if isStaleClock(frame, now) != want || isStaleClock(frame[:8], now) || isStaleClock(nil, now) {
			t.Errorf("after %v, want it dropped: %v, and no other frame", waited, want)
		}
	}
}
