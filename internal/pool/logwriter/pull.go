package logwriter

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// pull fetches what these operators have claimed in their standings. It fails only if our copy cannot be saved.
func (w *Writer) pull(ctx context.Context, ids []cluster.OperatorID) (unsaved error) {
	isAhead := func(l *link) bool { return unsaved == nil && l.isAheadOf(w.Log.Head()) }
	w.askInWaves(ctx, ids, isAhead, func(ctx context.Context, l *link) {
		err := w.pullEntries(ctx, l, w.Log)
		w.withLog(func() { unsaved = cmp.Or(unsaved, err) })
	})
	if unsaved != nil {
		return unsaved
	}
	w.askEach(ctx, ids, len(ids), w.pullNotices)
	return nil
}

// pullFromWitnesses is pull for a round of the vote, which waits only for enough witnesses.
func (w *Writer) pullFromWitnesses(ctx context.Context, witnesses manifest.Committee, enough int) (unsaved error) {
	w.askEach(ctx, witnesses.IDs(), enough, func(ctx context.Context, l *link) error {
		if err := w.pullEntries(ctx, l, w.Log); err != nil {
			w.withLog(func() { unsaved = err })
			return err
		}
		return w.pullNotices(ctx, l)
	})
	return unsaved
}

func (l *link) isAheadOf(head poollog.Head) bool {
	return l.standing != nil && l.standing.Head.AheadOf(head)
}

// pullEntries goes on for as long as a log moves on, and the operator has more. It fails only if the log cannot be
// saved. Other operators may be feeding the same log.
func (w *Writer) pullEntries(ctx context.Context, l *link, log *poollog.Log) error {
	var head poollog.Head
	w.withLog(func() { head = log.Head() })
	for l.isAheadOf(head) {
		before := head
		entries, refused := ask(ctx, l, keyapi.Fetch, before)
		if refused != nil {
			l.isTooSlow = l.outOfTime
			break
		}
		var err error
		w.withLog(func() {
			began := time.Now()
			own := log.Head()
			if len(entries) > 0 { // a takeover that we lack comes first
				w.keepShown(l, entries[0].Mandate)
			}
			err = log.Offer(entries)
			if head = log.Head(); head == own {
				l.spendSince(began)
			}
			l.earnFor(entries, before, log)
		})
		if errors.Is(err, poollog.ErrForged) {
			l.hangUp()
			l.err = err
		} else if err != nil {
			return err
		}
		if head == before {
			break
		}
	}
	return nil
}

// earnFor adds the time for those of an answer's entries that the log lacked when it asked, and has taken since.
func (l *link) earnFor(entries []poollog.Decided, asked poollog.Head, log *poollog.Log) {
	head := log.Head()
	gained := int(head.Height) - int(asked.Height)
	if asked.Wanted > 0 { // a branch is fetched backwards
		gained = int(asked.Wanted) - int(head.Wanted)
	}
	for i := range min(gained, len(entries)) {
		l.earn(timeToCarry(&entries[i]))
	}
}

// pullNotices stops after a few notices that we refuse. It fails if the operator is silent.
func (w *Writer) pullNotices(ctx context.Context, l *link) error {
	const mostRefused = 3
	if l.standing == nil {
		return l.whySilent()
	}
	var held []manifest.Digest
	w.withLog(func() { held = w.Log.NoticeDigests() })
	refused := 0
	// The hot key and the takeover are listed last, and must not be crowded out by cancellations.
	listed := l.standing.Notices
	last := max(0, len(listed)-2)
	for _, digest := range slices.Concat(listed[last:], listed[:last]) {
		if slices.Contains(held, digest) || refused == mostRefused {
			continue
		}
		notice, err := ask(ctx, l, keyapi.FetchNotice, digest)
		if err == nil && notice.Digest() == digest {
			w.withLog(func() {
				defer l.spendSince(time.Now())
				w.keepShown(l, &notice)
				err = w.Log.Hear(notice)
			})
		}
		if err != nil || notice.Digest() != digest {
			refused++
			continue
		}
		held = append(held, digest)
	}
	return l.err
}
