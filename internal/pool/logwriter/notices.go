package logwriter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// NextNumber returns the number for a new hot key or takeover: the present time, or else the next that is unused.
func (w *Writer) NextNumber() poollog.Moment {
	used := max(w.Log.HotKey().Number, w.Log.State().Takeover)
	for _, waiting := range w.Log.Waiting() {
		if takeover := waiting.Mandate.Takeover; takeover != nil {
			used = max(used, takeover.Number)
		}
	}
	return max(poollog.MomentOf(w.now()), used+1)
}

// Announce gives a notice to every admitted operator that it reaches. It succeeds once 2f+1 witnesses hold the notice.
// For a takeover, and for a takeover's cancellation, those are the takeover's own witnesses.
func (w *Writer) Announce(ctx context.Context, notice poollog.Mandate) error {
	return w.AnnounceAll(ctx, []poollog.Mandate{notice})[0]
}

// AnnounceAll is Announce for many notices, and returns an error for each. They go out together, since a thief chooses
// how many mandates there are to cancel, and a slow operator would cost its time for each.
func (w *Writer) AnnounceAll(ctx context.Context, notices []poollog.Mandate) (errs []error) {
	for len(errs) < len(notices) {
		rest := notices[len(errs):]
		errs = append(errs, w.announceTogether(ctx, rest[:w.Log.FitTogether(rest)])...)
	}
	return errs
}

func (w *Writer) announceTogether(ctx context.Context, notices []poollog.Mandate) []error {
	before := w.Sync(ctx)
	errs := make([]error, len(notices))
	for i, notice := range notices {
		// Only what waits can be cancelled. An operator that is behind would refuse a takeover that the others have
		// followed.
		_, err := w.targetsOf(notice, before)
		if errs[i] = cmp.Or(before.Unsaved, err); errs[i] == nil {
			errs[i] = w.Log.Hear(notice)
		}
	}
	if !slices.Contains(errs, nil) {
		return errs
	}
	refusals := w.Spread(ctx)
	report := w.Sync(ctx)
	for i, notice := range notices {
		if errs[i] == nil {
			errs[i] = w.checkAnnounced(notice, before, report, refusals)
		}
	}
	return errs
}

// checkAnnounced fails unless a notice is at work, by the reports from before and after it was spread.
func (w *Writer) checkAnnounced(
	notice poollog.Mandate, before, report Report, refusals map[cluster.OperatorID]error,
) error {
	targets, err := w.targetsOf(notice, before)
	if err != nil {
		return err
	}
	for _, waiting := range report.Waiting {
		if len(waiting.Elsewhere) > 0 && slices.Contains(notice.Cancel, waiting.Digest) {
			name := w.Log.State().Operators[waiting.Elsewhere[0]].Name
			return fmt.Errorf("the mandate to %s may still be carried out: %s says that it still waits there",
				waiting.Mandate.Summary(), name)
		}
	}
	if err := w.checkHeldElsewhere(&notice, before); err != nil {
		return err
	}
	failures := map[cluster.OperatorID]error{}
	for _, id := range w.serving() {
		if err := w.linkTo(id).checkHolds(&notice, w.Log); err != nil {
			failures[id] = cmp.Or(report.Silent[id], refusals[id], err)
		}
	}
	if len(targets) == 0 {
		return w.tooFew(w.witnessesOf(&notice), failures)
	}
	for _, target := range targets {
		if err := w.tooFew(w.witnessesOf(target), failures); err != nil {
			return fmt.Errorf("the mandate to %s may still be carried out: %w", target.Summary(), err)
		}
	}
	return nil
}

// checkHeldElsewhere fails unless a cancellation is at work at each operator that has shown its mandate on another
// branch. An operator that has fallen silent since then lists nothing, and may still vote for the mandate.
func (w *Writer) checkHeldElsewhere(notice *poollog.Mandate, before Report) error {
	for _, waiting := range before.Waiting {
		if !slices.Contains(notice.Cancel, waiting.Digest) {
			continue
		}
		for _, id := range waiting.Elsewhere {
			if err := w.linkTo(id).checkHolds(notice, w.Log); err != nil {
				return fmt.Errorf("the mandate to %s may still be carried out: it waited at %s: %w",
					waiting.Mandate.Summary(), w.Log.State().Operators[id].Name, err)
			}
		}
	}
	return nil
}

// targetsOf returns the mandates of our copy that a notice cancels. It passes over those that waited elsewhere.
func (w *Writer) targetsOf(notice poollog.Mandate, before Report) ([]*poollog.Mandate, error) {
	waiting := w.Log.Waiting()
	var targets []*poollog.Mandate
	for _, digest := range notice.Cancel {
		at := slices.IndexFunc(waiting, func(w poollog.Waiting) bool { return w.Digest == digest })
		reported := before.find(digest)
		if at < 0 && reported >= 0 && len(before.Waiting[reported].Elsewhere) > 0 {
			continue
		}
		if at < 0 {
			return nil, fmt.Errorf("mandate %x does not wait any more, so it is too late to cancel it", digest[:6])
		}
		targets = append(targets, waiting[at].Mandate)
	}
	return targets, nil
}

// checkHolds fails unless the operator's last standing shows a notice at work.
func (l *link) checkHolds(notice *poollog.Mandate, ours *poollog.Log) error {
	if l.standing == nil {
		return l.whySilent()
	}
	// Once an entry has carried a hot key's notice, the operator no longer lists that notice.
	logged := notice.HotKey != nil && *notice.HotKey == ours.State().HotKey && l.standing.Head == ours.Head()
	if !logged && !slices.Contains(l.standing.Notices, notice.Digest()) {
		return errors.New("it does not hold the notice")
	}
	votedFor := func(target manifest.Digest) bool {
		wait, _ := l.waitFor(target)
		return wait.Voted
	}
	if slices.ContainsFunc(notice.Cancel, votedFor) {
		return errors.New("it had voted for the mandate before the cancellation came")
	}
	return nil
}

// TakeOver finishes the takeover that waits, once its witnesses have held it for the whole delay. It returns the
// entries of our copy that the takeover has dropped.
func (w *Writer) TakeOver(ctx context.Context) (dropped []poollog.Decided, _ error) {
	if report := w.Sync(ctx); report.Unsaved != nil {
		return nil, report.Unsaved
	}
	notice := w.Log.WaitingTakeover()
	if notice == nil {
		return nil, errors.New("no takeover waits")
	}
	takeover := notice.Takeover
	if !w.Log.Has(takeover.KeptHeight, takeover.Kept) {
		return nil, errors.New("the takeover keeps another branch of the log than ours: finish it where it was drafted")
	}
	w.Spread(ctx) // a witness that has only now heard of it begins its delay
	digest := notice.Digest()
	endorse := ballot{w.witnessesOf(notice), poollog.Endorse, 0, digest}
	endorsements, err := collect(ctx, w, keyapi.Endorse, digest, endorse)
	if err != nil {
		return nil, err
	}
	dropped = w.Log.Entries()[takeover.KeptHeight:]
	decided := poollog.Decided{Entry: poollog.TakeoverEntry(*notice), Quorum: endorsements}
	if err := w.Log.Offer([]poollog.Decided{decided}); err != nil {
		return nil, err
	}
	if w.Log.State().Takeover != takeover.Number {
		return nil, errors.New("the takeover does not fit the entries that it keeps: sign another")
	}
	failures := w.Spread(ctx)
	_ = w.GatherWitnesses(ctx) // as after any entry that names new witnesses
	return dropped, w.tooFew(w.Log.State().Witnesses, failures)
}
