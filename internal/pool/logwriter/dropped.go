package logwriter

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// FetchDropped returns the entries that takeovers have dropped from the operators' logs, but for those that we know.
// It takes no operator's word: the witnesses of its own branch must have decided, or locked, each entry.
func (w *Writer) FetchDropped(ctx context.Context, known []poollog.Decided) (fetched []poollog.Decided) {
	ids := w.answering()
	lists := make([][]manifest.Digest, len(ids))
	w.askEach(ctx, ids, len(ids), func(ctx context.Context, l *link) (err error) {
		lists[slices.Index(ids, l.record.ID)], err = ask(ctx, l, keyapi.ListDropped, keyapi.None{})
		return err
	})
	all := branches{last: w.Log.State(), entries: map[manifest.Digest]poollog.Decided{}}
	for _, entry := range slices.Concat(w.Log.Entries(), known) {
		all.entries[entry.Digest()] = entry
	}
	isKnown := func(digest manifest.Digest) (known bool) {
		w.withLog(func() { _, known = all.entries[digest] })
		return known
	}
	listedBy := func(l *link) []manifest.Digest { return lists[slices.Index(ids, l.record.ID)] }
	listsMore := func(l *link) bool {
		return slices.ContainsFunc(listedBy(l), func(digest manifest.Digest) bool { return !isKnown(digest) })
	}
	w.askInWaves(ctx, ids, listsMore, func(ctx context.Context, l *link) {
		for _, digest := range listedBy(l) {
			if isKnown(digest) {
				continue
			}
			entry, err := ask(ctx, l, keyapi.FetchDropped, digest)
			if err != nil || entry.Digest() != digest {
				return
			}
			w.withLog(func() {
				if _, known := all.entries[digest]; !known {
					if err = all.add(entry); err == nil {
						fetched = append(fetched, entry)
					}
				}
			})
			if err != nil {
				return // a Byzantine operator could list any number
			}
			l.earn(timeForEach + timeToCarry(&entry))
		}
	})
	return fetched
}

// branches has the decided entries of a log, dropped or not.
type branches struct {
	entries map[manifest.Digest]poollog.Decided
	last    *poollog.State // after the entry that was last added, which the next one as a rule follows
}

func (b *branches) add(entry poollog.Decided) error {
	before, err := b.stateAfter(entry.Previous)
	if err != nil {
		return err
	}
	after, err := before.NextDropped(&entry)
	if err != nil {
		return err
	}
	b.last = after
	b.entries[after.Entry] = entry
	return nil
}

func (b *branches) stateAfter(digest manifest.Digest) (*poollog.State, error) {
	if digest == b.last.Entry {
		return b.last, nil
	}
	var branch []poollog.Decided
	for digest != b.last.Pool {
		entry, known := b.entries[digest]
		if !known {
			return nil, errors.New("the entry follows none that we know")
		}
		branch = append(branch, entry)
		digest = entry.Previous
	}
	slices.Reverse(branch)
	log, err := poollog.Open(*b.last.Definition, branch, poollog.Notes{}, noStorage{}, time.Now)
	if err != nil {
		return nil, err
	}
	return log.State(), nil
}
