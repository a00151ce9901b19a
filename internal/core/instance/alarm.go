package instance

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// This file gives each instance its own deadline, so that time costs nothing for the tasks that are not due.
//
// A task's deadline is dropped whenever the task advances. Each of its machines then names the moments that it still
// waits for, and the earliest is the new deadline.

// alarm is an instance's deadline, and its place among the sleepers.
type alarm struct {
	deadline time.Time // zero if the instance waits for no moment
	serial   uint64

	queued bool
	index  int
	key    time.Time // what the heap is ordered by. It is no later than the deadline, and catches up once it is first
}

// WakeAt has the instance's task advanced again at a moment, or sooner.
func (in *Instance) WakeAt(moment time.Time) {
	a := &in.alarm
	if !a.deadline.IsZero() && !moment.Before(a.deadline) {
		return
	}
	a.deadline = Later(moment, in.Now.Wall)
	switch {
	case !a.queued:
		a.key = a.deadline
		heap.Push(&in.sleepers, in)
	case a.deadline.Before(a.key):
		a.key = a.deadline
		heap.Fix(&in.sleepers, a.index)
	}
}

// Wake has the instance's task advanced as soon as the present event is dealt with.
func (in *Instance) Wake() { in.WakeAt(in.Now.Wall) }

// Awaited reports whether a moment has come. If it has not, the instance's task is advanced again then.
func (in *Instance) Awaited(moment time.Time) bool {
	if in.Reached(moment) {
		return true
	}
	in.WakeAt(moment)
	return false
}

// Deadline returns when the instance's task must next be advanced, or zero.
func (in *Instance) Deadline() time.Time { return in.alarm.deadline }

// DropDeadline is for a task that is about to advance, or is over.
func (in *Instance) DropDeadline() { in.alarm.deadline = time.Time{} }

// NextDeadline returns the earliest deadline of any instance, or zero.
func (s *Stepper) NextDeadline() time.Time {
	for len(s.sleepers) > 0 {
		switch a := &s.sleepers[0].alarm; {
		case a.deadline.IsZero():
			heap.Pop(&s.sleepers)
		case a.key.Before(a.deadline):
			a.key = a.deadline
			heap.Fix(&s.sleepers, 0)
		default:
			return a.deadline
		}
	}
	return time.Time{}
}

// TakeDue drops the deadlines that have come, and returns their instances, the oldest first.
func (s *Stepper) TakeDue() (due []*Instance) {
	for s.IsDue(s.NextDeadline()) {
		due = append(due, s.sleepers[0])
		s.sleepers[0].DropDeadline()
	}
	slices.SortFunc(due, func(a, b *Instance) int { return cmp.Compare(a.alarm.serial, b.alarm.serial) })
	return due
}

// IsDue reports whether there is a deadline, and it has come.
func (s *Stepper) IsDue(deadline time.Time) bool { return !deadline.IsZero() && s.Reached(deadline) }

// Sooner returns the earlier of two deadlines, of which either may be zero for none.
func Sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// sleepers is a heap of the instances that may have a deadline.
type sleepers []*Instance

func (h sleepers) Len() int           { return len(h) }
func (h sleepers) Less(i, j int) bool { return h[i].alarm.key.Before(h[j].alarm.key) }

func (h sleepers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].alarm.index, h[j].alarm.index = i, j
}

func (h *sleepers) Push(x any) {
	in := x.(*Instance)
	in.alarm.queued, in.alarm.index = true, len(*h)
	*h = append(*h, in)
}

func (h *sleepers) Pop() any {
	last := len(*h) - 1
	in := (*h)[last]
	in.alarm.queued = false
	*h = slices.Delete(*h, last, last+1)
	return in
}
