package engine

import (
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ErrBadShares says that good partials gave a false signature.
var ErrBadShares = errors.New("the shares do not add up to the validator's key")

// DutyTrace is what became of a duty. The engine only notes these facts: none of them steers it.
// Its times are from the start of the duty's slot, and zero for what never happened.
type DutyTrace struct {
	Duty  duty.Duty
	Pool  [32]byte
	Trace *TaskTrace // shared by a task's duties, and not changed again

	Done               bool // we released our partial or, if it was ours to collect, saw the whole signature
	Released, Combined time.Duration
	Failure            *Failure // nil if it is done
}

// TaskTrace is how a task went.
type TaskTrace struct {
	Members    []MemberTrace // in the committee's order; none if the task was never begun
	Collecting bool
	Round      uint8 // 0 if we never joined

	Opened, Fetched, Decided time.Duration
}

// MemberTrace is what a member did in a task.
type MemberTrace struct {
	ID             cluster.OperatorID
	Lied           bool
	Heard, Partial time.Duration
}

// Failure is how things stood when a duty was given up.
type Failure struct {
	ClockWrong bool
	Closed     bool // by the fence
	NotBegun   bool // the beacon node never said that the slot had

	Beacon  error                // why we had no value of our own
	Misfit  error                // why we would not vote for another's
	Refusal error                // why we would not or could not sign
	Lacking []cluster.OperatorID // as a collector, those from whom we had no good partial
}

// mark sets a time of an account to now, unless it is set already.
func (e *Engine) mark(at *time.Duration) {
	if *at == 0 {
		*at = max(1, e.now.Wall.Sub(e.Chain.Start(e.slot.number)))
	}
}

func newTrace(t *task) *TaskTrace {
	trace := &TaskTrace{Members: make([]MemberTrace, len(t.committee.Members)), Collecting: t.collecting}
	for i, id := range t.committee.Members {
		trace.Members[i].ID = id
	}
	return trace
}

func (t *task) memberTrace(id cluster.OperatorID) *MemberTrace {
	return &t.trace.Members[t.committee.Position(id)]
}

// catch notes a lie. It is told at once, since a reveal or a selection has no account, and a suspect's next partials go unchecked.
func (e *Engine) catch(t *task, liar cluster.OperatorID, v *cluster.Validator) {
	if s := t.memberTrace(liar); !s.Lied && liar != e.Self {
		s.Lied = true
		e.do(Caught{liar, v.Pool, t.id.Slot})
	}
}

// settle gives account of the duties that are due by a moment, those of slots that we slept through included.
// An aggregate is owed once we know it to be selected.
func (e *Engine) settle(until time.Time) {
	if end := e.Chain.Start(e.slot.number + 1); end.Before(until) {
		until = end
	}
	if !until.After(e.settled) {
		return
	}
	var traces []DutyTrace
	first, _ := e.Chain.SlotAt(e.settled)
	known := duty.Slot(2 * e.Chain.SlotsPerEpoch) // no duty is known for longer ahead
	for s := max(first, e.slot.number-min(known, e.slot.number)); s <= e.slot.number; s++ {
		for _, d := range e.agenda(s) {
			if due := e.Chain.DueAt(d); !d.Kind.Submitted() || !due.After(e.settled) || due.After(until) {
				continue
			}
			if _, sums := d.Kind.SumsUp(); sums {
				if _, selected := e.needed(d); !selected {
					continue
				}
			}
			traces = append(traces, e.dutyTrace(d))
		}
	}
	e.settled = until
	if len(traces) > 0 {
		e.do(Settled{traces})
	}
}

func (e *Engine) dutyTrace(d duty.Duty) DutyTrace {
	a := DutyTrace{Duty: d, Pool: e.validatorOf(d).Pool}
	t := e.slot.taskByID[e.instanceOf(d)]
	a.Done = t != nil && t.done(d.Validator)
	if !a.Done {
		if before := e.taskBefore(d); before != nil && !before.done(d.Validator) && d.Kind == duty.KindProposal {
			t = before // it got no further than its reveal
		}
		a.Failure = e.failure(t, d)
	}
	if t == nil {
		a.Trace = new(TaskTrace)
		return a
	}
	a.Trace = t.trace
	if t.consensus != nil {
		t.trace.Round = uint8(t.consensus.Phase().Round)
	}
	if s := t.partialSets[d.Validator]; s != nil {
		a.Released, a.Combined = s.releasedAt, s.combinedAt
	}
	return a
}

func (e *Engine) failure(t *task, d duty.Duty) *Failure {
	f := &Failure{ClockWrong: e.clock.wrong, Closed: !e.Guard.Open(d.Slot, d.Kind), NotBegun: e.clock.begun < d.Slot}
	if t == nil {
		return f
	}
	f.Misfit = t.misfit
	if answer := e.slot.fetches[t.view.Query]; answer != nil {
		f.Beacon = answer.err
	}
	s := t.partialSets[d.Validator]
	if s == nil {
		if t.view.Own != nil {
			f.Refusal = e.Guard.Allows(e.validatorOf(d), d.Slot, t.view.Own.Message())
		}
		return f
	}
	f.Refusal = s.err
	for i, id := range s.validator.Operators {
		if t.collecting && !slices.ContainsFunc(s.partials, func(p tbls.Partial) bool { return p.X == i+1 }) {
			f.Lacking = append(f.Lacking, id)
		}
	}
	return f
}
