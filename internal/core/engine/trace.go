package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// DutyTrace is what became of a duty. The engine only notes these facts: none of them steers it.
// Its times are from the start of the duty's slot, and zero for what never happened.
type DutyTrace struct {
	Duty  duty.Duty
	Pool  [32]byte
	Trace *TaskTrace // shared by a task's duties, and not changed again

	Done               bool // we released our partial or, if it was ours to collect, saw the whole signature
	Released, Combined time.Duration
	// Unsynced says that we asked for our partial, and the signer had not made it in time.
	Unsynced bool
	Failure  *Failure // nil if it is done
}

// The parts of a DutyTrace that the machines of a task fill in.
type (
	TaskTrace   = instance.TaskTrace
	MemberTrace = instance.MemberTrace
)

// Failure is how things stood when a duty was given up.
type Failure struct {
	ClockWrong bool
	Closed     bool // the slot is that of a start or before it, or we were unplaced
	NotBegun   bool // no beacon node said that the slot had begun, and that it was in sync

	Beacon  error                // why we had no value of our own
	Misfit  error                // why we would not vote for another's
	Refusal error                // why we would not or could not sign
	Lacking []cluster.OperatorID // as a collector, those from whom we had no good partial
}

// settle reports the traces of the duties that are due by until, including those of slots that we slept through.
// An aggregate counts as a duty only if we know that its validator was selected.
func (e *Engine) settle(until time.Time) {
	if end := e.Chain.Start(e.slot.number + 1); end.Before(until) {
		until = end
	}
	until = e.surelyOver(until)
	if !until.After(e.settled) {
		return
	}
	var traces []DutyTrace
	first, _ := e.Chain.SlotAt(e.settled)
	known := duty.Slot(2 * e.Chain.SlotsPerEpoch) // no duty is known for longer ahead
	last, _ := e.Chain.SlotAt(until)
	last = min(last, e.slot.number)
	for s := max(first, last-min(known, last)); s <= last; s++ {
		for _, d := range e.agenda(s) {
			if due := e.Chain.DueAt(d); !d.Kind.Submitted() || !due.After(e.settled) || due.After(until) {
				continue
			}
			if _, sums := d.Kind.SumsUp(); sums {
				if _, selected := e.needed(d); !selected {
					continue
				}
			}
			if e.owedNothing(d) {
				continue
			}
			traces = append(traces, e.dutyTrace(d))
		}
	}
	e.settled = until
	if len(traces) > 0 {
		e.step.Do(Settled{traces})
	}
}

func (e *Engine) dutyTrace(d duty.Duty) DutyTrace {
	trace := DutyTrace{Duty: d, Pool: e.validatorOf(d).Pool}
	t := e.slot.taskByID[e.instanceOf(d)]
	trace.Done = t != nil && t.done(d.Validator)
	if !trace.Done {
		if before := e.taskBefore(d); before != nil && d.Kind == duty.KindProposal && !e.hasNeeded(d) {
			t = before // the proposal got no further than its RANDAO reveal
		}
		trace.Failure = e.failure(t, d)
	}
	if t == nil {
		trace.Trace = new(TaskTrace)
		return trace
	}
	trace.Trace = t.Trace
	if d.Kind == duty.KindProposal && t.value != nil {
		t.Trace.Earnings = duty.EarningsOf(t.value, t.whole(), t.own)
	}
	if t.value != nil && t.whole() == nil {
		t.Trace.Collecting = false // the block body never came, so the signature was not ours to submit
	}
	if d.Kind == duty.KindEnvelope && t.value == nil {
		t.Trace.Collecting = false // likewise, or its block never came
	}
	if t.agreement != nil {
		t.Trace.Round = uint8(t.agreement.Round())
	}
	progress := t.signing.Progress(d.Validator)
	trace.Released, trace.Combined, trace.Unsynced = progress.Released, progress.Combined, progress.Unsynced
	return trace
}

func (e *Engine) failure(t *task, d duty.Duty) *Failure {
	begin := toBeginUnanswered
	if d.Kind.WaitsForHead() {
		begin = toBegin
	}
	f := &Failure{
		ClockWrong: e.unmet(toWork, d.Slot) != 0,
		Closed:     e.unmet(toOpenTask, d.Slot) != 0,
		NotBegun:   e.unmet(begin, d.Slot) != 0,
	}
	if t == nil {
		return f
	}
	if t.agreement != nil {
		f.Misfit = t.agreement.Misfit()
	}
	if answer := e.slot.fetches[e.fetchKeyOf(t)]; answer != nil {
		f.Beacon = answer.err
	}
	if t.signing.Progress(d.Validator).Begun {
		f.Lacking, f.Refusal = t.signing.Failure(d.Validator)
	} else if t.own != nil {
		f.Refusal = e.Guard.Allows(e.validatorOf(d), d.Slot, t.own.Message())
	}
	return f
}
