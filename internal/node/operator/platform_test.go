package operator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A resumed snapshot sleeps by clocks that have stood still, until its time service puts the wall clock right.
func TestTheAlarmRingsOnTimeOrSoonAfterTheWallClockIsSet(t *testing.T) {
	const after, setAt = 9100 * time.Millisecond, 1100 * time.Millisecond
	for step, want := range map[time.Duration]time.Duration{
		0:                     after,
		50 * time.Millisecond: after,
		8 * time.Second:       1250 * time.Millisecond,
		time.Hour:             1250 * time.Millisecond,
		-8 * time.Second:      1250 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			var ahead atomic.Int64
			began := time.Now()
			p := newPlatform(t.Context(), Seams{
				Now:       func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) },
				Monotonic: func() time.Duration { return time.Since(began) },
			})
			time.AfterFunc(setAt, func() { ahead.Store(int64(step)) })
			if err := p.run(func() { p.SetAlarm(after, p.stop) }); err != nil {
				t.Fatal(err)
			}
			if got := time.Since(began); got != want {
				t.Errorf("after a step of %v, the alarm rang at %v, want %v", step, got, want)
			}
		})
	}
}

// The loop has read the clocks, and is at work, when the wall clock is set. Its alarm goes by what it has read.
func TestTheAlarmRingsSoonIfTheWallClockWasSetJustBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ahead time.Duration
		began := time.Now()
		p := newPlatform(t.Context(), Seams{
			Now:       func() time.Time { return time.Now().Add(ahead) },
			Monotonic: func() time.Duration { return time.Since(began) },
		})
		err := p.run(func() {
			ahead = 8 * time.Second
			p.SetAlarm(9*time.Second, p.stop)
		})
		if took := time.Since(began); err != nil || took > longestNap {
			t.Errorf("the alarm rang after %v: %v", took, err)
		}
	})
}
