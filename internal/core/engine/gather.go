package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A slot's votes decide within moments of each other. An fsync or a submission costs as much for one as for all.
// So the first votes wait a moment for the others, and a slot mostly needs one fsync and one submission.
//
// A near committee's vote waits up to 100 ms for that. An operator with over 64 tasks in a slot does those steps every 50 ms
// instead. It waits up to 400 ms for a living member's partial, to spare a pairing, and first signs for the committees that
// have no member to spare.

// mostGathered is the most tasks for which that pays. A busier operator always has a vote under way: see Instance.OnBeat.
const mostGathered = 64

// gathering holds actions that wait for more of their kind.
type gathering struct {
	actions []Action
	until   time.Time // zero while there are none
}

// gather has a task's action done together with those of the slot's other votes.
func (s *slot) gather(g *gathering, t *task, action Action) {
	if !t.ID.Kind.WaitsForHead() {
		s.step.Do(action)
		return
	}
	until := t.OnBeat(t.Now.Wall)
	if grace := s.cfg.Chain.Span(duty.Grace); !s.step.Busy {
		wait := min(grace, t.TimeLeft()/8, instance.YoungGraces*grace-3*t.Span()-s.step.Now.Wall.Sub(t.Began))
		until = s.step.Now.Wall.Add(wait)
	}
	if len(g.actions) == 0 || until.Before(g.until) {
		g.until = until
	}
	g.actions = append(g.actions, action)
}

// releaseGathered does the actions that have no more to wait for. It ends every Step.
func (s *slot) releaseGathered() {
	s.release(&s.signs, (*task).willSign)
	s.release(&s.submits, (*task).willSubmit)
}

func (s *slot) release(g *gathering, awaited func(*task) bool) {
	if len(g.actions) == 0 {
		return
	}
	if !s.step.Reached(g.until) && (s.step.Busy || slices.ContainsFunc(s.tasks, awaited)) {
		return
	}
	s.step.Actions = append(s.step.Actions, g.actions...)
	*g = gathering{}
}

// willSign reports whether a task is a vote that has yet to be decided.
func (t *task) willSign() bool {
	return t.ID.Kind.WaitsForHead() && len(t.Duties) > 0 && t.Message == nil
}

// willSubmit reports whether a task is a vote of which we have yet to collect a signature.
func (t *task) willSubmit() bool {
	if !t.ID.Kind.WaitsForHead() || !t.signing.Collects() {
		return false
	}
	return slices.ContainsFunc(t.Duties, func(d duty.Duty) bool { return !t.signing.Done(d.Validator) })
}
