package sim

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
)

// Only the tasks that are due advance. So a waking that was forgotten loses a duty, but only if no frame happens to come.
// In a third of the seeds, every event is followed by a probe, which advances all tasks. None may then have anything to do.
//
// There are two excuses. A round timer goes by the round trips, which any frame can change, and its task keeps the deadline
// that it had. That may be later than the timer would now say, but it is no waking that was forgotten. And a block's task may have
// work a moment before it is due: a paced piece may leave early, and the forecast of its copies is made at intervals.

const blockSlack = 40 * time.Millisecond

func (s *script) isProbed() bool { return s.plan.Seed%3 == 2 }

// probe returns what the process's tasks do after an event, although they are not due.
func (p *process) probe(now engine.Instant, after engine.Event) (actions []engine.Action) {
	_, afterFrame := after.(engine.Received)
	for _, action := range p.honest.Step(now, engine.Probe{}) {
		late, overslept := action.(engine.Overslept)
		switch {
		case !overslept:
			actions = append(actions, action)
		case late.Task.Kind.HasBody() && !late.Deadline.IsZero() && late.Deadline.Sub(now.Wall) <= blockSlack:
		case afterFrame && late.Task.Kind.Agreed() && !late.Deadline.IsZero():
			p.counts.Faults.add("timer that a new round trip moved", 1)
		default:
			p.violate(Overslept, "operator %d's %v of slot %d had work after a %T at %v, and was not due",
				p.id, late.Task.Kind, late.Task.Slot, after, p.now)
		}
	}
	return actions
}
