package logkeeper

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// An operator keeps the entries that takeovers drop from its log. Members may be signing with a sharing that only those
// entries name, and the pool may have lost its own copy.

// droppedEntries is the file of dropped entries, as far as that is whole.
type droppedEntries struct {
	framed  []byte
	entries map[manifest.Digest]*poollog.Decided
}

// add takes the framed entries that are new, up to the first damaged one.
func (d *droppedEntries) add(framed []byte) error {
	for {
		record, size := firstFramed(framed)
		if size == 0 {
			return nil
		}
		entry, err := poollog.DecidedFormat.Decode(record)
		if err != nil {
			return err
		}
		digest := entry.Digest()
		if d.entries[digest] == nil {
			d.framed = append(d.framed, framed[:size]...)
			d.entries[digest] = entry
		}
		framed = framed[size:]
	}
}

// readDropped reads the file when it is first needed.
func (f *files) readDropped() (*droppedEntries, error) {
	if f.dropped != nil {
		return f.dropped, nil
	}
	framed, err := f.folder.ReadFile(f.droppedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	dropped := &droppedEntries{entries: map[manifest.Digest]*poollog.Decided{}}
	if err := dropped.add(framed); err != nil {
		return nil, fmt.Errorf("%s: %w", f.droppedName, err)
	}
	f.dropped = dropped
	return dropped, nil
}

// eachDropped yields the dropped entries, or none if their file cannot be read.
func (f *files) eachDropped(yield func(*poollog.Decided) bool) {
	if dropped, err := f.readDropped(); err == nil {
		maps.Values(dropped.entries)(yield)
	}
}

// keepDropped saves framed entries that are about to leave the log.
func (f *files) keepDropped(framed []byte) error {
	if len(framed) == 0 {
		return nil
	}
	dropped, err := f.readDropped()
	if err != nil {
		return err
	}
	f.dropped = nil // so that we read whatever the disk has after this
	if err := dropped.add(framed); err != nil {
		return err
	}
	return disk.Replace(f.folder, f.droppedName, dropped.framed)
}

// keepLock saves our lock as a dropped entry, with its prepares for a quorum. After a takeover no writer finishes it.
func (f *files) keepLock() error {
	notes, err := f.readNotes()
	lock := notes.Ballot.Lock
	if err != nil || lock == nil || !lock.Entry.LockIsKept() {
		return err
	}
	if lock.Entry.Height < uint64(len(f.ends)) {
		return nil // our log has the entry that was decided in its place, which may be the same
	}
	locked := poollog.Decided{Entry: lock.Entry, Quorum: lock.Prepares}
	return f.keepDropped(appendFramed(nil, poollog.DecidedFormat.Encode(&locked)))
}

// withDropped makes a step of the log from a function of its dropped entries.
func withDropped[Q, A any](do func(*droppedEntries, Q) (A, error)) func(*poollog.Log, Q) (A, error) {
	return func(log *poollog.Log, question Q) (none A, _ error) {
		dropped, err := log.Storage().(*files).readDropped()
		if err != nil {
			return none, err
		}
		return do(dropped, question)
	}
}

func listDropped(dropped *droppedEntries, _ keyapi.None) ([]manifest.Digest, error) {
	digests := slices.SortedFunc(maps.Keys(dropped.entries), func(a, b manifest.Digest) int {
		return cmp.Compare(dropped.entries[a].Height, dropped.entries[b].Height)
	})
	return digests[max(0, len(digests)-keyapi.MostDropped):], nil
}

func fetchDropped(dropped *droppedEntries, digest manifest.Digest) (poollog.Decided, error) {
	entry := dropped.entries[digest]
	if entry == nil {
		return poollog.Decided{}, errors.New("we hold no such dropped entry")
	}
	return *entry, nil
}

// droppedImports returns the imports of the dropped entries, by ticket.
func (f *files) droppedImports() map[manifest.Digest][]poollog.Outcome {
	imports := map[manifest.Digest][]poollog.Outcome{}
	for entry := range f.eachDropped {
		for _, o := range slices.Concat(entry.Sharings, entry.Watermarks) {
			if o.Generation == 0 && o.Ticket == manifest.ImportTicket(o.PublicKey) {
				imports[o.Ticket] = append(imports[o.Ticket], o)
			}
		}
	}
	return imports
}

// DroppedImports returns the imports of a key that takeovers have dropped from our log.
// It never waits, and is as new as any state that the Keeper has returned.
func (k *Keeper) DroppedImports(id, ticket manifest.Digest) []poollog.Outcome {
	if p := k.pools()[id]; p != nil && p.summary.Load() != nil {
		return p.summary.Load().droppedImports[ticket]
	}
	return nil
}
