package poolstate

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

var snapshotFormat = codec.Define[snapshot]("pool state", 1) // an operator's `pools/ID.state`, and inside a `signed pool state`

type snapshot struct {
	Pool      manifest.Digest   `codec:"1,pool_id"`            // the pool
	Genesis   uint32            `codec:"2,genesis_time"`       // by which it was folded
	Progress  Progress          `codec:"3,progress"`           // how far the fold has come
	Terms     Terms             `codec:"4,terms"`              // what holds for the whole pool
	Pages     []savedPage       `codec:"5,pages"`              // one for each 64 positions
	Cancelled []manifest.Digest `codec:"6,cancelled_mandates"` // by the present guardian
	Counted   []manifest.Digest `codec:"7,counted_bodies"`     // the hashes of those that have counted
	Charged   []manifest.Digest `codec:"8,charges"`            // the SHA-256 of a hot key and a body's hash, for each body that was charged
	Spent     []spending        `codec:"9,spent"`              // by hot key
	Count     int               `codec:"10,validators"`        // how many the pages have
	// Empty unless a page is shelved. A seed of 16 bytes, and for each validator id the first 4 bytes of the SHA-256 of seed
	// and validator id, and 4 with its position plus one.
	Index   []byte            `codec:"11,index"`
	Revoked []manifest.Digest `codec:"100,revoked_keys,critical"` // those that can have no delegation again
	// The record after the one that has raised the fold's version from 1.
	FirstUnreadable *Progress `codec:"101,first_unreadable,critical"`
}

// savedPage is a whole page, or where a shelf has one and how it differs from that.
type savedPage struct {
	Packed     packedPage `codec:"1,packed"`     // the whole page, or its validators at the overridden places
	Shelved    *extent    `codec:"2,shelved"`    // where `pools/ID.pages` has the rest, as a packed page
	Overridden uint64     `codec:"3,overridden"` // a bit for each place at which the shelf does not count
}

type spending struct {
	HotKey manifest.Key `codec:"1,hot_key"` // the key
	Bytes  int64        `codec:"2,bytes"`   // of its allowance
}

// Snapshot returns the whole state, so that its reader need not check each proof again at its next start.
// Two states of one pool are the same just if their snapshots are.
func (s *State) Snapshot() []byte { return s.SnapshotBeside(nil) }

// SnapshotBeside is Snapshot less the pages that lie on a shelf. It is empty for a state that is Damaged.
func (s *State) SnapshotBeside(shelf *Shelf) []byte {
	saved := snapshot{
		Pool: s.Pool, Genesis: s.Genesis(), Progress: s.Progress, Terms: s.Terms, FirstUnreadable: s.firstUnreadable,
		Cancelled: keysOf(s.cancelled), Counted: keysOf(s.counted), Charged: keysOf(s.charged), Revoked: keysOf(s.revoked),
	}
	saved.Count, saved.Pages = s.Count(), make([]savedPage, s.validators.pages.size)
	size := 0
	for number := range saved.Pages {
		saved.Pages[number] = s.validators.save(number, shelf)
		size += len(saved.Pages[number].Packed.Rows)
	}
	if slices.ContainsFunc(saved.Pages, func(p savedPage) bool { return p.Shelved != nil }) {
		saved.Index = s.validators.index.encode()
	}
	if s.Damaged() {
		return nil
	}
	for key, bytes := range s.spent.all() {
		saved.Spent = append(saved.Spent, spending{manifest.Key(key), bytes})
	}
	return snapshotFormat.Append(make([]byte, 0, (size+len(saved.Index))*9/8), &saved)
}

func (t validators) save(number int, shelf *Shelf) savedPage {
	switch c := t.page(number).Load(); {
	case c.packed == nil:
	case c.packed.shelf == nil && c.overridden == 0:
		return savedPage{Packed: c.packed.page}
	case c.packed.shelf == shelf && shelf != nil:
		return savedPage{pack(new(c.over(places{}))), &c.packed.extent, c.overridden}
	}
	return savedPage{Packed: pack(new(t.whole(number)))}
}

// restore unpacks each page once, so that none in memory can fail later. With no shelf, the pages then stay packed.
func (t *validators) restore(saved *snapshot, shelf *Shelf) error {
	if t.count = saved.Count; len(saved.Index) > 0 {
		t.index = decodeIndex(saved.Index)
	}
	pages, entries := make([]*page, len(saved.Pages)), make([][]indexEntry, len(saved.Pages))
	fanout.Cores(len(pages), func(number int) {
		p := saved.Pages[number]
		all, err := p.Packed.unpack(number)
		if err != nil || p.Shelved != nil && (shelf == nil || len(saved.Index) == 0) {
			return
		}
		c := loosened(nil, all, func(*Validator) bool { return true })
		for i := 0; i < len(c.loose) && len(saved.Index) == 0; i++ {
			entries[number] = append(entries[number], t.index.entryOf(c.loose[i]))
		}
		if p.Shelved != nil {
			c = content{packed: &packed{shelf: shelf, extent: *p.Shelved}, overridden: p.Overridden}
			for left := p.Overridden; left != 0; left &= left - 1 {
				c.loose = append(c.loose, all[bits.TrailingZeros64(left)])
			}
		} else if shelf == nil {
			c = content{packed: &packed{page: p.Packed}}
		}
		pages[number] = pageOf(c)
	})
	if slices.Contains(pages, nil) || t.count < 0 || t.count > len(pages)*pageSize {
		return errDamagedSnapshot
	}
	for number, p := range pages {
		t.pages = t.pages.with(pageKey(number), p)
	}
	t.index.add(slices.Concat(entries...)...)
	return nil
}

// Restore returns the state in a snapshot. The other arguments are those of New. After an error, fold the lane again.
//
// Nothing in a snapshot can be verified: whoever wrote it could hide a stop. So a reader must take only its own, guard
// it with a signature, and then check that its list of records has the state's Word.
func Restore(definition manifest.PoolDefinition, genesis uint32, data []byte) (*State, error) {
	return RestoreBeside(nil, definition, genesis, data)
}

// RestoreBeside is Restore for what SnapshotBeside has returned. It reads nothing from the shelf.
func RestoreBeside(shelf *Shelf, definition manifest.PoolDefinition, genesis uint32, data []byte) (*State, error) {
	saved, rest, err := snapshotFormat.DecodeFirst(data)
	if err != nil {
		return nil, err
	}
	s := newState(definition, genesis, saved.Terms)
	switch {
	case len(rest) > 0 || len(s.Policies) == 0 || s.Policies[0].From != 0:
		return nil, errDamagedSnapshot
	case !s.Opened:
		return nil, errors.New("the snapshot is from before the pool's migration, and its old log may have grown since")
	case saved.Pool != s.Pool:
		return nil, errors.New("the snapshot is of another pool")
	case saved.Genesis != s.Genesis() && saved.Progress.Time != 0: // no record before genesis depends on its time
		return nil, errors.New("the snapshot goes by another genesis time")
	}
	s.Progress, s.revoked, s.firstUnreadable = saved.Progress, setOf(saved.Revoked), saved.FirstUnreadable
	s.cancelled, s.counted, s.charged = setOf(saved.Cancelled), setOf(saved.Counted), setOf(saved.Charged)
	if err := s.validators.restore(saved, shelf); err != nil {
		return nil, err
	}
	for _, spent := range saved.Spent {
		s.spent = s.spent.with(manifest.Digest(spent.HotKey), spent.Bytes)
	}
	return s, nil
}

// Rebased returns what a snapshot of the state would restore to, under the genesis time of the pool's first state.
// It returns nil if a record may depend on that time.
func (s *State) Rebased(first *State) *State {
	if s.Time != 0 || s.Pool != first.Pool || s.Definition.HasOldLog() {
		return nil
	}
	next := s.clone()
	next.spec, next.chain = first.spec, first.chain
	return next
}

var errDamagedSnapshot = errors.New("the snapshot is damaged")

func keysOf(members set) (keys []manifest.Digest) {
	for key := range members.all() {
		keys = append(keys, key)
	}
	return keys
}

func setOf(keys []manifest.Digest) (members set) {
	for _, key := range keys {
		members = members.with(key, struct{}{})
	}
	return members
}
