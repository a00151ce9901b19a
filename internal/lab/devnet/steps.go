package devnet

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// measuringLeadMS keeps measuring clear of the moments at which faults fire and slots begin.
const measuringLeadMS = 50

// step is something that the host does at a moment, counted from the start of measured slot 0.
type step struct {
	operator uint32 // 0 for the host's own
	atMS     int64
	last     bool // after the others of its moment: where one fault ends as the next begins, there is no gap

	// do sends a signal at most. It leaves all else to then, which must only add it to a queue.
	do func() (then func())
}

// follow takes the steps on time. A signal costs tens of microseconds, so many operators are spread over
// several threads. Each operator's steps stay on one, and so do the host's own.
func (h *host) follow(ctx context.Context, steps []step) error {
	const operatorsInLane = 64
	rank := map[bool]int{false: 0, true: 1}
	slices.SortStableFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.atMS, b.atMS), cmp.Compare(rank[a.last], rank[b.last]))
	})
	lanes := make([][]step, 1+min(len(h.members)/operatorsInLane, runtime.GOMAXPROCS(0)/2))
	for _, s := range steps {
		lane := int(s.operator) % len(lanes)
		lanes[lane] = append(lanes[lane], s)
	}
	var threads sync.WaitGroup
	for _, lane := range lanes {
		threads.Go(func() { h.followLane(ctx, lane) })
	}
	threads.Wait()
	return context.Cause(ctx)
}

// followLane sends all the signals of one moment before it begins any of the slow work.
func (h *host) followLane(ctx context.Context, steps []step) {
	machine.Hurry()
	for len(steps) > 0 && machine.SleepUntil(ctx, h.zero.Add(millis(steps[0].atMS))) == nil {
		var later []func()
		for nowMS := time.Since(h.zero).Milliseconds(); len(steps) > 0 && steps[0].atMS <= nowMS; steps = steps[1:] {
			later = append(later, steps[0].do())
		}
		for _, then := range later {
			then()
		}
	}
}

// enqueue returns the slow part of a step: it adds a job to a queue, and the job's error ends the run.
func (h *host) enqueue(q *queue, job func() error) (then func()) {
	return func() { q.add(func() { h.check(job()) }) }
}

// jobAt returns a step that sends no signal, and only adds a job to a queue.
func (h *host) jobAt(ms int64, q *queue, job func() error) step {
	return step{atMS: ms, do: func() func() { return h.enqueue(q, job) }}
}

// timetable returns the steps that are still to be taken. The last is at the end of the run.
func (h *host) timetable() []step {
	plan := h.setup.Plan
	steps := []step{h.jobAt(plan.EndMS(), &h.measuring, h.measure)}
	steps = append(steps, h.jobAt(-measuringLeadMS, &h.measuring, func() error {
		for _, m := range h.members {
			m.resetCPU()
		}
		return nil
	}))
	for ms := plan.SlotMS; ms < plan.EndMS(); ms += plan.SlotMS {
		steps = append(steps, h.jobAt(ms-measuringLeadMS, &h.measuring, h.measure))
	}
	for _, f := range h.unfinishedFaults() {
		steps = append(steps, h.stepsOf(f)...)
	}
	return append(steps, h.pinSteps()...)
}

// restartSteps start the operators again after a power cut. The faults that are due go first, so that one that should be down stays down.
func (h *host) restartSteps() (steps []step) {
	nowMS := time.Since(h.zero).Milliseconds()
	if nowMS >= h.setup.Plan.EndMS() {
		return nil
	}
	for _, m := range h.members {
		steps = append(steps, step{operator: m.id, atMS: nowMS, last: true, do: m.restart})
	}
	return steps
}

// unfinishedFaults returns the faults of the host's operators, but for those that ended before a power cut.
func (h *host) unfinishedFaults() (faults []planned) {
	for i, f := range h.setup.Plan.Faults {
		if past := h.past.planned[i]; h.Operators.holds(f.Operator) && (past == nil || past.ToMS == 0) {
			faults = append(faults, planned{Fault: f, place: i, resumed: past != nil})
		}
	}
	return faults
}

// planned is a fault of the plan.
type planned struct {
	scenario.Fault
	place   int  // among the plan's faults
	resumed bool // it had begun before a power cut, and is in the journal
}

// byHost reports whether the host carries a fault out. The rest keep their own time, in the chain or the operator.
func byHost(f scenario.Fault) bool {
	return f.Do == scenario.Kill || f.Do == scenario.Pause || f.Do == scenario.Twin || f.Do == scenario.Pin
}

// stepsOf returns the steps of a kill, a pause or a twin, and none for any other fault.
func (h *host) stepsOf(f planned) (steps []step) {
	m := h.members[f.Operator]
	var begin, end func() func()
	switch f.Do {
	case scenario.Kill:
		begin, end = func() func() { return m.kill(f) }, m.restart
		// A process's peak of memory dies with it, so it is read just before.
		steps = append(steps, h.jobAt(f.FromMS-measuringLeadMS, &m.work, func() error { m.measure(); return nil }))
		if f.Disk == scenario.DiskStale && !f.resumed {
			steps = append(steps, h.jobAt(f.FromMS-h.setup.Plan.MS(f.StaleSlots), &m.work, func() error { return m.backUp(f) }))
		}
	case scenario.Pause:
		begin, end = func() func() { return m.pause(f) }, func() func() { return m.resume(f) }
	case scenario.Twin:
		begin = func() func() { return h.enqueue(&m.work, func() error { return m.startTwin(f) }) }
		end = func() func() { return h.enqueue(&m.work, func() error { return m.stopTwin(f) }) }
	default:
		return nil
	}
	steps = append(steps, step{atMS: f.FromMS, do: begin})
	if f.ToMS < h.setup.Plan.EndMS() {
		steps = append(steps, step{atMS: f.ToMS, last: true, do: end})
	}
	for i := range steps {
		steps[i].operator = f.Operator
	}
	return steps
}

// pinSteps divides the cores anew at each moment when a pin begins or ends.
func (h *host) pinSteps() (steps []step) {
	var pins scenario.Faults
	begins, ends := map[int64][]planned{}, map[int64][]planned{}
	var moments []int64
	for _, f := range h.unfinishedFaults() {
		if f.Do == scenario.Pin {
			pins, moments = append(pins, f.Fault), append(moments, f.FromMS, f.ToMS)
			begins[f.FromMS], ends[f.ToMS] = append(begins[f.FromMS], f), append(ends[f.ToMS], f)
		}
	}
	slices.Sort(moments)
	for _, ms := range slices.Compact(moments) {
		if ms == h.setup.Plan.EndMS() {
			break
		}
		steps = append(steps, h.jobAt(ms, &h.pinning, func() error {
			before := time.Now()
			if err := h.group.Reserve(coresPinned(pins, ms)); err != nil {
				return err
			}
			for _, pin := range begins[ms] {
				h.check(h.noteBegan(pin, time.Now()))
			}
			for _, pin := range ends[ms] {
				h.check(h.noteEnded(pin, before))
			}
			return nil
		}))
	}
	return steps
}

// noteBegan writes into the journal when a fault really began.
func (h *host) noteBegan(f planned, at time.Time) error {
	if f.resumed {
		return nil
	}
	f.FromMS, f.ToMS = at.UnixMilli(), 0
	return h.journal.write(entry{Began: &faultBegan{f.place, f.Fault}})
}

func (h *host) noteEnded(f planned, at time.Time) error {
	return h.journal.write(entry{Ended: &faultEnded{f.place, at.UnixMilli()}})
}
