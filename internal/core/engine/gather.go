package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A slot's votes decide within moments of each other. An fsync or a submission costs as much for one as for all.
// So the first votes wait a moment for the others, and a slot mostly needs one fsync and one submission.

const (
	// mostGathered is the most tasks for which that pays. A busier operator's queues make batches by themselves.
	mostGathered = 64
	// youngGraces is for how many graces after its beginning a task is young. Only a young task waits for others.
	// A far committee's task gathers for less of that time, or not at all: its hops take long enough.
	youngGraces = 4
)

// gathering holds actions that wait for more of their kind.
type gathering struct {
	actions []Action
	until   time.Time
}

// gather has a task's action done together with those of the slot's other votes.
func (e *Engine) gather(g *gathering, t *task, action Action) {
	if !t.id.Kind.WaitsForHead() || len(e.slot.tasks) > mostGathered {
		e.do(action)
		return
	}
	grace := e.Chain.Span(duty.Grace)
	wait := min(grace, t.timeLeft()/8, youngGraces*grace-3*t.span()-e.now.Wall.Sub(t.began))
	until := e.now.Wall.Add(wait)
	if len(g.actions) == 0 || until.Before(g.until) {
		g.until = until
	}
	g.actions = append(g.actions, action)
}

// releaseGathered does the actions that have no more to wait for. It ends every Step.
func (e *Engine) releaseGathered() {
	if e.slot == nil {
		return
	}
	e.release(&e.slot.signs, (*task).willSign)
	e.release(&e.slot.submits, (*task).willSubmit)
}

func (e *Engine) release(g *gathering, awaited func(*task) bool) {
	if len(g.actions) == 0 {
		return
	}
	if !e.reached(g.until) && slices.ContainsFunc(e.slot.tasks, awaited) {
		e.wakeAt(g.until)
		return
	}
	e.actions = append(e.actions, g.actions...)
	g.actions = nil
}

// willSign reports whether a task is a vote that has yet to be decided.
func (t *task) willSign() bool {
	return t.id.Kind.WaitsForHead() && len(t.duties) > 0 && t.message == nil
}

// willSubmit reports whether a task is a vote of which we have yet to collect a signature.
func (t *task) willSubmit() bool {
	if !t.id.Kind.WaitsForHead() || t.collector == nil {
		return false
	}
	return slices.ContainsFunc(t.duties, func(d duty.Duty) bool { return !t.done(d.Validator) })
}
