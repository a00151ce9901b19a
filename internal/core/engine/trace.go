package engine

import (
	"slices"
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
	Misfit  error                // why we would not vote for another's, or else last left a block's round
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
		if !e.roster.isFree(s) {
			traces = e.appendTraces(traces, s, until)
		}
	}
	e.settled = until
	if len(traces) > 0 {
		e.step.Do(Settled{traces})
	}
}

// appendTraces adds those of a slot's duties that have fallen due since the last were settled.
func (e *Engine) appendTraces(traces []DutyTrace, s duty.Slot, until time.Time) []DutyTrace {
	var isDue [1 << 8]bool // by kind
	for i := range isDue {
		if k := duty.Kind(i); k.Known() && k.Submitted() {
			_, due := e.Chain.Window(k, s)
			isDue[k] = due.After(e.settled) && !due.After(until)
		}
	}
	if !slices.Contains(isDue[:], true) {
		return traces
	}
	if isDue[duty.KindAttestation] {
		traces = slices.Grow(traces, len(e.roster.attesters[s].validators)+len(e.roster.others[s]))
	}
	for d := range e.roster.agenda(s, func(k duty.Kind) bool { return isDue[k] }) {
		if _, sums := d.Kind.SumsUp(); sums {
			if _, selected := e.slot.needed(d); !selected {
				continue
			}
		}
		if !e.slot.owedNothing(d) {
			traces = append(traces, e.slot.dutyTrace(d))
		}
	}
	return traces
}

func (s *slot) dutyTrace(d duty.Duty) DutyTrace {
	trace := DutyTrace{Duty: d, Pool: s.roster.validatorOf(d).Pool}
	t := s.taskOf(d)
	trace.Done = t != nil && t.signing.Done(d.Validator)
	if !trace.Done {
		if before := s.taskBefore(d); before != nil && d.Kind == duty.KindProposal && !s.hasNeeded(d) {
			t = before // the proposal got no further than its RANDAO reveal
		}
		trace.Failure = s.gate.failure(d)
	}
	if t == nil {
		trace.Trace = new(TaskTrace)
		return trace
	}
	trace.Trace = t.Trace
	progress := t.signing.Progress(d.Validator)
	trace.Released, trace.Combined, trace.Unsynced = progress.Released, progress.Combined, progress.Unsynced
	if !trace.Done && progress.Begun {
		trace.Failure.Lacking, trace.Failure.Refusal = t.signing.Failure(d.Validator)
	}
	t.rules.describe(&trace)
	return trace
}

// failure returns what has kept us from a duty, of all that the gate knows.
func (g *gate) failure(d duty.Duty) *Failure {
	begin := toBeginUnanswered
	if d.Kind.WaitsForHead() {
		begin = toBegin
	}
	return &Failure{
		ClockWrong: g.unmet(toWork, d.Slot) != 0,
		Closed:     g.unmet(toOpenTask, d.Slot) != 0,
		NotBegun:   g.unmet(begin, d.Slot) != 0,
	}
}
