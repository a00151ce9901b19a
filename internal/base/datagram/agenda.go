package datagram

import (
	"container/heap"
	"time"
)

// agenda is a heap of the flows that have something to do, with the earliest on top.
// Here and in a Flow, the zero time means never.
type agenda []*Flow

// move sets when a flow is due.
func (a *agenda) move(f *Flow, due time.Time) {
	switch {
	case due.Equal(f.due):
	case due.IsZero():
		heap.Remove(a, f.position)
	case f.due.IsZero():
		f.due = due
		heap.Push(a, f)
	default:
		f.due = due
		heap.Fix(a, f.position)
	}
}

func (a agenda) earliest() time.Time {
	if len(a) == 0 {
		return time.Time{}
	}
	return a[0].due
}

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].due.Before(a[j].due) }

func (a agenda) Swap(i, j int) {
	first := a[i]
	a.put(i, a[j])
	a.put(j, first)
}

func (a agenda) put(position int, f *Flow) {
	a[position] = f
	f.position = position
}

func (a *agenda) Push(f any) {
	*a = append(*a, nil)
	a.put(len(*a)-1, f.(*Flow))
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	f := (*a)[last]
	(*a)[last] = nil
	*a = (*a)[:last]
	f.due = time.Time{}
	return f
}

func reached(moment, now time.Time) bool { return !moment.IsZero() && !moment.After(now) }

// earliestSet returns the earlier of two moments. A zero time is no moment.
func earliestSet(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// onGrid returns the last moment up to t at which the wall clock shows a multiple of step.
// Work that can wait is put on a grid. Many flows then share one wake-up, here and at the receivers.
func onGrid(t time.Time, step time.Duration) time.Time {
	return t.Add(-time.Duration(t.UnixNano()) % step)
}
