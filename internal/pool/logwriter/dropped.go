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
	for i, id := range ids {
		fetched = append(fetched, all.fetch(ctx, w.linkTo(id), lists[i])...)
	}
	return fetched
}

// branches has the decided entries of a log, dropped or not.
type branches struct {
	entries map[manifest.Digest]poollog.Decided
	last    *poollog.State // after the entry that was last added, which the next one as a rule follows
}

// fetch adds the entries that one operator has listed, and returns those that are new.
func (b *branches) fetch(ctx context.Context, l *link, listed []manifest.Digest) (added []poollog.Decided) {
	for _, digest := range listed {
		if _, known := b.entries[digest]; known {
			continue
		}
		entry, err := ask(ctx, l, keyapi.FetchDropped, digest)
		if err != nil || entry.Digest() != digest || b.add(entry) != nil {
			break // a Byzantine operator could list any number
		}
		added = append(added, entry)
	}
	return added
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
