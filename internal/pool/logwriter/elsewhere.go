package logwriter

import (
	"context"
	"errors"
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
	ids := slices.DeleteFunc(w.answering(), func(id cluster.OperatorID) bool {
		standing := w.linkTo(id).standing
		return standing.Head == w.Log.Head() && !w.holdsOtherTakeover(standing)
	})
	shown := make([][]shownWait, len(ids))
	failures := w.askEach(ctx, ids, len(ids), func(ctx context.Context, l *link) (err error) {
		shown[slices.Index(ids, l.record.ID)], err = w.fetchWaiting(ctx, l, report)
		return err
	})
	for i, id := range ids {
		for _, wait := range shown[i] {
			report.noteElsewhere(id, wait)
		}
		if failures[id] != nil {
			report.Strange = append(report.Strange, id)
		}
		if errors.Is(failures[id], errOutOfTime) {
			report.Unread = append(report.Unread, id)
		}
	}
}

// shownWait is an operator's wait, with its mandate unless the report has that already.
type shownWait struct {
	poollog.Wait
	mandate *poollog.Mandate
}

// fetchWaiting returns what waits at one operator, up to the first mandate that the operator cannot show.
func (w *Writer) fetchWaiting(ctx context.Context, l *link, report *Report) (shown []shownWait, strange error) {
	state := w.Log.State()
	for _, wait := range l.standing.Waits {
		if wait.Cancelled && !wait.Voted || w.Log.Confirms(wait.Mandate) {
			continue
		}
		if report.find(wait.Mandate) >= 0 {
			shown = append(shown, shownWait{Wait: wait})
			continue
		}
		mandate, err := ask(ctx, l, keyapi.FetchNotice, wait.Mandate)
		if err != nil {
			return shown, err
		}
		if mandate.Digest() != wait.Mandate || mandate.Verify(state.Pool, state.Guardian) != nil {
			return shown, errors.New("our guardian has not signed it")
		}
		if !w.Log.MayWaitElsewhere(&mandate) {
			// On a thief's branch it may wait after all, and so may what the operator lists next.
			strange = errors.New("it never had to wait")
			continue
		}
		shown = append(shown, shownWait{wait, &mandate})
	}
	return shown, strange
}

// holdsOtherTakeover is for an operator with our entries, at which nothing else can wait that does not wait here.
func (w *Writer) holdsOtherTakeover(standing *poollog.Standing) bool {
	ours := w.Log.Waits()
	return slices.ContainsFunc(standing.Waits, func(theirs poollog.Wait) bool {
		return !slices.ContainsFunc(ours, func(wait poollog.Wait) bool { return wait.Mandate == theirs.Mandate })
	})
}

// noteElsewhere adds one operator's wait to the report.
func (r *Report) noteElsewhere(id cluster.OperatorID, wait shownWait) {
	left := max(wait.Left, 0)
	at := r.find(wait.Mandate)
	if at < 0 {
		r.Waiting = append(r.Waiting, Waiting{
			Waiting:   poollog.Waiting{Digest: wait.Mandate, Mandate: wait.mandate},
			Left:      left,
			Soonest:   left,
			Elsewhere: []cluster.OperatorID{id},
		})
		return
	}
	known := &r.Waiting[at]
	known.Soonest = min(known.Soonest, left)
	if len(known.Elsewhere) > 0 {
		known.Left = known.Soonest
		known.Elsewhere = cluster.Union(known.Elsewhere, []cluster.OperatorID{id})
	}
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
