package operator

import (
	"context"
	"errors"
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

// watchedClock is a wall clock that says when it is set, until its watch fails.
type watchedClock struct {
	began    time.Time
	ahead    atomic.Int64
	readings atomic.Int64
	wasSet   chan error
}

func newWatchedPlatform(t *testing.T) (*platform, *watchedClock) {
	c := &watchedClock{began: time.Now(), wasSet: make(chan error, 1)}
	return newPlatform(t.Context(), Seams{Now: c.now, WatchClock: c.watch, Monotonic: c.monotonic}), c
}

func (c *watchedClock) monotonic() time.Duration { return time.Since(c.began) }

func (c *watchedClock) now() time.Time {
	c.readings.Add(1)
	return time.Now().Add(time.Duration(c.ahead.Load()))
}

func (c *watchedClock) step(by time.Duration) {
	c.ahead.Add(int64(by))
	c.wasSet <- nil
}

func (c *watchedClock) watch(ctx context.Context, set func()) error {
	for {
		select {
		case err := <-c.wasSet:
			if err != nil {
				return err
			}
			set()
		case <-ctx.Done():
			return nil
		}
	}
}

func TestAnAlarmThatIsToldOfStepsSleepsUntilOne(t *testing.T) {
	const after, ms = 9100 * time.Millisecond, time.Millisecond
	for name, c := range map[string]struct {
		steps []time.Duration // one in each second, the first while the loop is at work
		want  time.Duration
	}{
		"no step":           {nil, after},
		"a small one":       {[]time.Duration{0, 50 * ms}, after},
		"small ones add up": {[]time.Duration{0, 60 * ms, 60 * ms}, 2 * time.Second},
		"forward":           {[]time.Duration{0, 8 * time.Second}, time.Second},
		"back":              {[]time.Duration{0, -time.Hour}, time.Second},
		"before it sleeps":  {[]time.Duration{8 * time.Second}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, clock := newWatchedPlatform(t)
			err := p.run(func() {
				for i, step := range c.steps {
					time.AfterFunc(time.Duration(i)*time.Second, func() { clock.step(step) })
				}
				synctest.Wait()
				p.SetAlarm(after, p.stop)
			})
			if got := clock.monotonic(); err != nil || got != c.want {
				t.Errorf("%s: the alarm rang at %v, want %v: %v", name, got, c.want, err)
			}
			if got, most := clock.readings.Load(), int64(len(c.steps)+2); got > most {
				t.Errorf("%s: the clock was read %d times, want %d at most", name, got, most)
			}
		})
	}
}

func TestTheAlarmNapsOnceItIsToldOfStepsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, clock := newWatchedPlatform(t)
		time.AfterFunc(time.Second, func() { clock.wasSet <- errors.ErrUnsupported })
		time.AfterFunc(2100*time.Millisecond, func() { clock.ahead.Store(int64(8 * time.Second)) })
		err := p.run(func() { p.SetAlarm(9*time.Second, p.stop) })
		if got, want := clock.monotonic(), 2250*time.Millisecond; err != nil || got != want {
			t.Errorf("the alarm rang at %v, want %v: %v", got, want, err)
		}
	})
}
