package engine

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestOnlyASlotWithManyTasksRestsBetweenSweeps(t *testing.T) {
	const ms = time.Millisecond
	swept := time.Unix(1_700_000_000, 0)
	for _, c := range []struct {
		name                   string
		tasks                  int
		alarm, milestone, want time.Duration
	}{
		{"an ordinary operator", 200, ms, time.Second, ms},
		{"a large one", 1000, ms, time.Second, 20 * ms},
		{"two graces at most", 50_000, ms, time.Second, 100 * ms},
		{"never past a deadline", 50_000, ms, 30 * ms, 30 * ms},
		{"no sweep before the alarm", 1000, 500 * ms, time.Second, 500 * ms},
	} {
		e := &Engine{slot: &slot{tasks: make([]*task, c.tasks), sweptAt: swept, nextMilestone: swept.Add(c.milestone)}}
		e.Chain = &duty.Chain{SlotLength: 12 * time.Second, Deadline: 4 * time.Second}
		e.step = new(instance.Stepper)
		e.step.Alarm = swept.Add(c.alarm)
		if got := e.nextSweep().Sub(swept); got != c.want {
			t.Errorf("%s: the next sweep is after %v, not %v", c.name, got, c.want)
		}
	}
}
