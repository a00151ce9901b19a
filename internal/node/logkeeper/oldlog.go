package logkeeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// The lane of a migrated pool begins with the pool's old log, up to its closing mandate. Operators fetch that log from
// each other, so a restored folder finds the lane with no command.

// oldLogSlots is how many slots lie between two tries to fetch the end of an old log.
const oldLogSlots = 4

// oldIndex says where each entry of our old log lies in its file.
type oldIndex struct {
	head    poollog.Head
	digests []manifest.Digest // by height, from the definition's on
	ends    []int64
}

// readOldLog returns the old log's entries up to the closing one, a gap or any damage.
func (a *archive) readOldLog(pool manifest.Digest) (entries []poollog.Decided, _ *oldIndex, _ error) {
	index := &oldIndex{head: poollog.Head{Entry: pool}, digests: []manifest.Digest{pool}, ends: []int64{0}}
	err := a.oldLog.scan(0, func(item []byte, next int64) bool {
		entry, err := poollog.DecidedFormat.Decode(item)
		if err != nil || entry.Previous != index.head.Entry {
			return false
		}
		entries = append(entries, *entry)
		index.add(entry, next)
		_, closes := entry.Mandate.Closes()
		return !closes
	})
	return entries, index, err
}

func (x *oldIndex) add(entry *poollog.Decided, end int64) {
	x.head.Height, x.head.Entry = entry.Height, entry.Digest()
	if takeover := entry.Takeover(); takeover != nil {
		x.head.Takeover = takeover.Number
	}
	x.digests, x.ends = append(x.digests, x.head.Entry), append(x.ends, end)
}

// begin returns the state before the lane's first record. With an error, that has less of the old log than the file.
func (a *archive) begin(definition manifest.PoolDefinition, genesis uint32) (*poolstate.State, *oldIndex, error) {
	none := &oldIndex{}
	if definition.HasOldLog() {
		entries, index, unread := a.readOldLog(definition.ID())
		state, invalid := poollog.Begin(definition, genesis, entries)
		if invalid == nil {
			return state, index, unread
		}
		state, err := poollog.Begin(definition, genesis, nil)
		return state, none, cmp.Or(err, invalid)
	}
	state, err := poolstate.New(definition, genesis)
	return state, none, err
}

// fetchOldLog asks a few operators for the old log, and saves the first that is closed. It reports whether it has.
func (p *pool) fetchOldLog(ctx context.Context, state *poolstate.State) bool {
	if time.Now().Before(p.oldLogDueAt) {
		return false
	}
	defer func() { p.oldLogDueAt = time.Now().Add(oldLogSlots * p.slot()) }()
	for _, operator := range p.drawOperators(state) {
		err := p.fetchOldLogFrom(ctx, operator)
		if err == nil {
			p.keeper.Log.Info("we have the end of the pool's old log, and go on with its lane", "pool", p.definition.Name)
			return true
		}
		p.keeper.Log.Debug("an operator has not given us the end of the pool's old log", "operator", operator.Name, "error", err)
	}
	return false
}

func (p *pool) fetchOldLogFrom(ctx context.Context, operator manifest.OperatorRecord) error {
	conn, err := p.keeper.Call(ctx, p.id, operator)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	ctx, cancel := context.WithTimeout(ctx, 6*CallTime) // a liar must not hold us for good
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	var entries []poollog.Decided
	if p.oldEnds.Load().head.Height > 0 { // so the file's entries were valid
		entries, _, _ = p.archive.readOldLog(p.id)
	}
	entries, err = keyapi.FetchOldLog(conn, p.definition, entries, CallTime)
	if err != nil {
		return err
	}
	entries, closed := poollog.UpToClosing(entries)
	if !closed {
		return errors.New("its copy has no closing mandate")
	}
	if _, err := poollog.Fold(p.definition, entries); err != nil {
		return fmt.Errorf("its copy is not valid: %w", err)
	}
	items := make([][]byte, len(entries))
	for i := range entries {
		items[i] = poollog.DecidedFormat.Encode(&entries[i])
	}
	return p.archive.oldLog.save(items...)
}

// oldEntriesAfter answers keyapi.Fetch. It has nothing for a copy that ends in an entry which ours lacks.
func (p *pool) oldEntriesAfter(theirs poollog.Head) (entries []poollog.Decided, failure error) {
	index := p.oldEnds.Load()
	if index == nil || theirs.Height >= index.head.Height || index.digests[theirs.Height] != theirs.Entry {
		return nil, nil
	}
	from, last := index.ends[theirs.Height], index.ends[len(index.ends)-1]
	err := p.archive.oldLog.scan(from, func(item []byte, next int64) bool {
		var entry *poollog.Decided
		if entry, failure = poollog.DecidedFormat.Decode(item); failure == nil {
			entries = append(entries, *entry)
		}
		return failure == nil && next < last && next-from < keyapi.OfferBytes
	})
	return entries, cmp.Or(err, failure)
}
