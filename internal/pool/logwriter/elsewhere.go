package logwriter

import (
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A thief of the guardian with two witnesses of its own needs only one honest witness, and can show that one another
// log than ours. Even with none, it can show us a takeover that hides an earlier one. So the pool must see and cancel
// whatever waits at any operator, whatever our own copy says.

// findWaitingElsewhere adds to a report the mandates that wait at some operator, and not in our copy.
func (w *Writer) findWaitingElsewhere(ctx context.Context, report *Report) {
	w.askRetired(ctx)
	for _, id := range w.answering() {
		l := w.linkTo(id)
		standing := l.standing
		if standing.Head == w.Log.Head() && !w.holdsOtherTakeover(standing) {
			continue
		}
		for _, wait := range standing.Waits {
			if wait.Cancelled && !wait.Voted || w.Log.Confirms(wait.Mandate) {
				continue
			}
			if !w.noteElsewhere(ctx, report, l, wait) {
				report.Strange = append(report.Strange, id)
				break
			}
		}
	}
}

// holdsOtherTakeover is for an operator with our entries, at which nothing else can wait that does not wait here.
func (w *Writer) holdsOtherTakeover(standing *poollog.Standing) bool {
	ours := w.Log.Waits()
	return slices.ContainsFunc(standing.Waits, func(theirs poollog.Wait) bool {
		return !slices.ContainsFunc(ours, func(wait poollog.Wait) bool { return wait.Mandate == theirs.Mandate })
	})
}

// noteElsewhere adds one operator's wait to a report. It returns false if the operator cannot show the mandate.
func (w *Writer) noteElsewhere(ctx context.Context, report *Report, l *link, wait poollog.Wait) bool {
	left := max(wait.Left, 0)
	at := report.find(wait.Mandate)
	if at < 0 {
		state := w.Log.State()
		mandate, err := ask(ctx, l, keyapi.FetchNotice, wait.Mandate)
		if err != nil || mandate.Digest() != wait.Mandate || mandate.Verify(state.Pool, state.Guardian) != nil {
			return false
		}
		report.Waiting = append(report.Waiting, Waiting{
			Waiting:   poollog.Waiting{Digest: wait.Mandate, Mandate: &mandate},
			Left:      left,
			Soonest:   left,
			Elsewhere: []cluster.OperatorID{l.record.ID},
		})
		return true
	}
	known := &report.Waiting[at]
	known.Soonest = min(known.Soonest, left)
	if len(known.Elsewhere) > 0 {
		known.Left = known.Soonest
		known.Elsewhere = cluster.Union(known.Elsewhere, []cluster.OperatorID{l.record.ID})
	}
	return true
}

// find returns where Waiting has a mandate, or -1.
func (r *Report) find(mandate manifest.Digest) int {
	return slices.IndexFunc(r.Waiting, func(w Waiting) bool { return w.Digest == mandate })
}

// askRetired asks for the standings of the retired operators, since a thief can retire its witness on our branch alone.
// Most of them are gone for good, so they get little time, and are not dialled twice.
func (w *Writer) askRetired(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stragglerWait)
	defer cancel()
	retired := slices.Collect(maps.Keys(w.Log.State().Retired))
	w.askEach(ctx, retired, len(retired), askStanding)
}

// answering returns the operators, retired or not, that gave their standings when they were last asked.
func (w *Writer) answering() []cluster.OperatorID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.Log.State().Operators)), func(id cluster.OperatorID) bool {
		return w.linkTo(id).standing == nil
	})
}
