// Package logcopy is a command's copy of the pool's log: the state at the chain's final block, and at its head.
//
// The execution node gives the lane's word, and that authenticates records from anywhere: the store, the node, the
// cluster file or an operator. A command folds only the records after its folder's snapshot, and each of them once.
package logcopy

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// Copy follows one pool's lane. It is not safe for concurrent use.
type Copy struct {
	folder *folder.Folder
	node   *execution.Client // of the last reading

	old []poollog.Decided // nil while we go by the old log in the store

	list   lane.List // the headers up to the head
	stored lane.List // those in the store
	final  *poolstate.State
	ahead  []step                // the records after the final ones
	voids  map[anchor.Word]error // why a record that we have folded is void, by the word after it
	// bodiless numbers the final records that their headers have voided, from 1 and in order. Only the fold can tell them
	// from records whose bodies the store has lost.
	bodiless []uint64
	moved    manifest.Roster // by the memos

	headBlock, finalBlock execution.Block // zero before the first reading
	readAt                time.Time       // when the head was read
	failure               error           // of the last reading
	noFinal               error           // why that reading has not shown which records are final
	snapshotAt            uint64          // how many records the folder's snapshot has

	isFromSnapshot, distrustsSnapshot bool
}

// step is a record, and the state after it.
type step struct {
	record    lane.Record
	state     *poolstate.State
	isFetched bool // the store lacks its body
}

// ErrNotAsked says that a command has not tried to read the log.
var ErrNotAsked = errors.New("the chain was not asked")

// Open returns what the folder has of the log. Until Sync, the head goes by stored records that nothing has verified.
func Open(f *folder.Folder) (*Copy, error) {
	c := &Copy{folder: f, failure: ErrNotAsked, moved: manifest.Roster{}}
	if err := c.load(); err != nil || !c.final.Opened {
		return c, err
	}
	return c, f.MarkMigrated() // another folder may have migrated the pool, and shared its store
}

func (c *Copy) load() error {
	headers, err := c.folder.Store.Headers()
	if err != nil {
		return err
	}
	c.list, c.ahead, c.voids = lane.List{}.Append(headers...), nil, map[anchor.Word]error{}
	c.stored = c.list
	c.final, c.bodiless = c.loadSnapshot()
	if c.isFromSnapshot = c.final != nil && c.list.Has(tipOf(c.final)); !c.isFromSnapshot {
		c.bodiless = nil
		if c.final, err = c.origin(); err != nil {
			return err
		}
	}
	c.final = verified(c.final)
	c.snapshotAt = c.final.Records
	// What cannot be folded from the store alone is left to Sync.
	if err := c.extend(context.Background(), nil); err != nil && c.folder.Store.Failed() {
		return err
	}
	return nil
}

func verified(s *poolstate.State) *poolstate.State {
	return s.VerifiedBy(&poolstate.Verifier{Cores: runtime.GOMAXPROCS(0), Remembers: true})
}

func tipOf(s *poolstate.State) anchor.Tip { return anchor.Tip{Word: s.Word, Count: s.Records} }

// Final returns the state after the records that are final.
func (c *Copy) Final() *poolstate.State { return c.final }

// Head returns the state after all records. A reorg can replace it.
func (c *Copy) Head() *poolstate.State {
	if len(c.ahead) == 0 {
		return c.final
	}
	return c.ahead[len(c.ahead)-1].state
}

// Tips returns both states.
func (c *Copy) Tips() poolstate.Tips { return poolstate.Tips{Final: c.Final(), Head: c.Head()} }

func (c *Copy) clock() anchor.Clock {
	return anchor.NewClock(c.folder.Definition.SpecWithGenesis(c.final.Genesis()))
}

// HeadTime returns when the slot of the head's block began.
func (c *Copy) HeadTime() time.Time { return c.clock().Moment(c.headBlock.Time) }

// FinalEpoch returns the epoch before which all records are final.
func (c *Copy) FinalEpoch() duty.Epoch { return c.clock().Reach(c.finalBlock.Time) }

// ErrMayBeBehind says that a command could not learn the pool's state, and went by an older one.
var ErrMayBeBehind = errors.New("this folder's log may be behind")

// CheckHead fails unless the last reading has succeeded, and its head was of that epoch or the one before.
func (c *Copy) CheckHead() error {
	if c.failure != nil {
		return fmt.Errorf("%w: %w", ErrMayBeBehind, c.failure)
	}
	if head, present := c.final.EpochAt(c.HeadTime()), c.final.EpochAt(c.readAt); head+1 < present {
		return fmt.Errorf("%w: the execution node's head is of epoch %d, and this is epoch %d: "+
			"let %s catch up, or name another with --execution", ErrMayBeBehind, head, present, c.node.Name())
	}
	return nil
}

// IsRecent reports whether a block is of this epoch, or of the one before.
func (c *Copy) IsRecent(b execution.Block) bool {
	return c.final.EpochAt(c.clock().Moment(b.Time))+1 >= c.final.EpochAt(time.Now())
}

// ErrNoNode says that a command has no execution node.
var ErrNoNode = errors.New("this needs an execution node: name one with --execution")

// Has reports whether a state is the head's, or one on the way there.
func (c *Copy) Has(s *poolstate.State) bool { return c.list.Has(tipOf(s)) }

// HasTip is Has for the tip of somebody else's copy.
func (c *Copy) HasTip(tip anchor.Tip) bool { return c.list.Has(tip) }

// Sync reads the lane at the node's final block and at its head. It asks the other sources for what the node lacks.
func (c *Copy) Sync(ctx context.Context, node *execution.Client, others Sources) error {
	if node == nil {
		c.failure = ErrNoNode
		return c.failure
	}
	c.node = node
	const tries = 3 // a reorg can come between two requests
	for range tries {
		before := c.Head()
		if c.failure = c.sync(ctx, node, others); c.failure == nil || ctx.Err() != nil || c.folder.Store.Failed() {
			break
		}
		if !errors.Is(c.failure, execution.ErrReorg) && c.Head() == before && !errors.Is(c.failure, errFetch) {
			break
		}
	}
	return c.failure
}

// Sources returns the operators that may have records, as far as the head knows them.
type Sources func() []lane.Source

// ownSources returns those that take no operator.
func (c *Copy) ownSources() []lane.Source {
	if c.node == nil {
		return []lane.Source{publishedIn(c.folder)}
	}
	return []lane.Source{c.node, publishedIn(c.folder)}
}

var errFetch = errors.New("neither the execution node nor an operator has the records")

func (c *Copy) sync(ctx context.Context, node *execution.Client, others Sources) error {
	if c.final.Genesis() != c.folder.Genesis() {
		if err := c.load(); err != nil {
			return err
		}
	}
	id := c.final.Lane.ID
	// The final block comes first, so that the head is no older. A node that has none yet makes nothing final.
	final, noFinal := read(ctx, node, id, node.Finalized)
	head, err := read(ctx, node, id, node.Head)
	if errors.Is(err, execution.ErrNotDeployed) {
		return fmt.Errorf("%w: run `splitkey pool deploy`, or let the node catch up", err)
	}
	if err != nil {
		return err
	}

	sources := func() []lane.Source { return append(c.ownSources(), others()...) }
	list := c.list
	if !list.Has(head.Tip) {
		if list, err = list.Fetch(ctx, id, head.Tip, sources()...); err != nil {
			return fmt.Errorf("%w: %w", errFetch, err)
		}
	}
	list = list.Prefix(int(head.Tip.Count))
	list = list.Through(head.Block.Time)
	if err := c.recheckSnapshot(list); err != nil {
		return err
	}
	if !list.Has(tipOf(c.final)) {
		return fmt.Errorf("execution node %s lacks records that this folder has seen final: let it catch up, or name "+
			"another with --execution. If this folder was misled, remove %s", node.Name(), c.folder.Path(folder.StateFile))
	}
	c.ahead = slices.DeleteFunc(c.ahead, func(s step) bool { return !list.Has(tipOf(s.state)) })
	c.list, c.headBlock, c.readAt = list, head.Block, time.Now()
	if err := c.extend(ctx, sources); err != nil {
		return err
	}
	if c.noFinal = noFinal; noFinal != nil || !list.Has(final.Tip) || final.Block.Time < c.finalBlock.Time {
		return nil
	}
	c.finalBlock = final.Block
	return c.finalise(list.Prefix(int(final.Tip.Count)).Through(final.Block.Time))
}

func read(
	ctx context.Context, node *execution.Client, id anchor.Lane, block func(context.Context) (execution.Block, error),
) (execution.Reading, error) {
	at, err := block(ctx)
	if err != nil {
		return execution.Reading{}, err
	}
	return node.Read(ctx, id, at)
}

// extend folds the headers that the head's state lacks. With no sources it has only the store's bodies.
func (c *Copy) extend(ctx context.Context, sources func() []lane.Source) error {
	var known []lane.Source // FetchBody keeps the one that answers in front
	isFetched := map[uint64]bool{}
	next := func(state *poolstate.State) (record lane.Record, err error) {
		record.Header = c.list.Header(int(state.Records))
		if delete(isFetched, state.Records); !state.Wants(record.Header) {
			return record, nil
		}
		if record.Body, err = c.storedBody(int(state.Records)); err != nil || record.Body != nil || sources == nil {
			return record, err
		}
		if isFetched[state.Records] = true; known == nil {
			known = sources()
		}
		if record.Body, err = lane.FetchBody(ctx, state.Lane.ID, record.Header, known...); err != nil {
			return record, fmt.Errorf("%w: %w", errFetch, err)
		}
		return record, nil
	}
	for folded, err := range c.Head().Steps(poolstate.Feed{Records: uint64(c.list.Len()), Next: next}) {
		if err != nil {
			return explain(err)
		}
		before, after := c.Head(), folded.After
		if folded.Void != nil {
			c.voids[after.Word] = folded.Void
			c.noteMoves(after, folded.Record.Body)
		}
		if len(after.Operators) != len(before.Operators) {
			known = nil
		}
		c.ahead = append(c.ahead, step{folded.Record, after, isFetched[before.Records]})
	}
	return nil
}

// storedBody spares a folder that is only read the copy of all bodies, for a record that its store cannot have.
func (c *Copy) storedBody(record int) ([]byte, error) {
	if c.folder.ReadOnly() && record >= c.stored.Len() {
		return nil, nil
	}
	return c.folder.Store.Body(c.list.Header(record))
}

func explain(err error) error {
	if errors.Is(err, poolstate.ErrNoGenesis) {
		return folder.ErrNoGenesis
	}
	return err
}

// finalise stores the records of a final list that were not final before, and moves the final state on.
func (c *Copy) finalise(final lane.List) error {
	count := final.Len() - int(c.final.Records)
	if count <= 0 {
		return nil
	}
	if err := c.keepOpening(c.ahead[count-1].state); err != nil {
		return err
	}
	// A folder with no snapshot folds records that the store has already, and another folder may share that store.
	first, common := int(c.final.Records), c.stored.Common(final)
	unsaved := c.ahead[:count]
	for len(unsaved) > 0 && first < common && !unsaved[0].isFetched {
		first, unsaved = first+1, unsaved[1:]
	}
	if len(unsaved) > 0 {
		var records []lane.Record
		for _, s := range unsaved {
			records = append(records, s.record)
		}
		if err := c.folder.Store.SaveRecords(first, records); err != nil {
			return err
		}
		c.stored = final
	}
	for _, s := range c.ahead[:count] {
		if len(s.record.Body) == 0 {
			c.bodiless = append(c.bodiless, s.state.Records)
		}
	}
	c.final, c.ahead = c.ahead[count-1].state, slices.Clone(c.ahead[count:])
	return nil
}

// Verdict is what the log has made of a record.
type Verdict struct {
	Number uint64 // counted from 1; zero if the lane lacks the record
	Void   error
	Header anchor.Header
}

// VerdictOn looks for a body among the records after the first few. Of several copies, one that counts comes first, and
// otherwise the latest.
func (c *Copy) VerdictOn(body duty.Root, seal []byte, after uint64) (verdict Verdict) {
	for n := after + 1; n <= c.Head().Records; n++ {
		h := c.list.Header(int(n - 1))
		if h.BodyHash != body {
			continue
		}
		void := c.voids[c.list.TipAt(int(n)).Word]
		if void == nil {
			return Verdict{n, nil, h}
		}
		if slices.Equal(h.Seal, seal) { // anybody can put our body under a seal of their own
			verdict = Verdict{n, void, h}
		}
	}
	return verdict
}

// StoreFailed reports whether the store's disk or server has failed, so that no further reading can succeed.
func (c *Copy) StoreFailed() bool { return c.folder.Store.Failed() }
