package logwriter

import (
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// keepShown keeps the latest takeover that an operator has shown, unchecked. The caller holds the log.
func (w *Writer) keepShown(l *link, mandate *poollog.Mandate) {
	if mandate == nil || mandate.Takeover == nil {
		return
	}
	if w.shown == nil {
		w.shown = map[manifest.Key]poollog.Mandate{}
	}
	if kept, has := w.shown[l.record.Identity]; !has || kept.Takeover.Number < mandate.Takeover.Number {
		w.shown[l.record.Identity] = *mandate
	}
}

// MissedTakeovers returns the guardian's takeovers that operators have shown, and that our copy should have taken and
// could not.
func (w *Writer) MissedTakeovers() (missed []poollog.Mandate) {
	for _, mandate := range w.shown {
		if w.Log.HasMissed(&mandate) {
			missed = append(missed, mandate)
		}
	}
	return missed
}

// FetchFromRetired takes the entries of the operators that Sync leaves alone. Those that answer count as answering.
func (w *Writer) FetchFromRetired(ctx context.Context) error {
	state := w.Log.State()
	retired := slices.DeleteFunc(slices.Sorted(maps.Keys(state.Operators)), state.Serving)
	w.askEach(ctx, retired, len(retired), askStanding)
	return w.pull(ctx, retired)
}

// UnknownBranches fetches, once from each, the logs of the operators that say that they have followed a takeover which
// our log lacks. It returns their decided entries that ours lacks. Each log is checked from its first entry, so neither
// our retirements, nor our cancellations, nor a later guardian of its own hide anything.
func (w *Writer) UnknownBranches(ctx context.Context) []poollog.Decided {
	claims := Report{Heads: map[cluster.OperatorID]poollog.Head{}}
	for _, id := range w.answering() {
		l := w.linkTo(id)
		if head := l.standing.Head; head.Takeover != 0 && !w.Log.State().HasTakeover(head.Takeover) && !l.isCompared {
			l.isCompared = true
			claims.Heads[id], claims.Forked = head, append(claims.Forked, id)
		}
	}
	return w.Rivals(ctx, claims)
}
