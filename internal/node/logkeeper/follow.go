package logkeeper

import (
	"cmp"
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
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// This file takes readings from the execution nodes, and fetches and folds the records that they show.

const (
	// freshSlots is how old a node's head may be before the other nodes are asked for a later one.
	freshSlots = 4
	// saveEvery is how many final records are folded between two saves, so that a long catch-up holds few bodies.
	saveEvery = 64
)

var (
	// ErrContradiction means that a node's final records are not those that we had as final. Finality is never
	// reverted, so the node lies now or has lied before. We keep our records, and give no reach or view.
	ErrContradiction = errors.New("its finalised chain contradicts the records that we had as final")
	// ErrNoNode means that there is no execution node to ask.
	ErrNoNode = errors.New("there is no execution node")

	errOtherClock = errors.New("the pool's chain spec counts slots in another way than ours")
)

// update takes one reading of each kind, and publishes what has come of that.
func (p *pool) update(ctx context.Context) {
	r := *p.published.Load()
	spec := p.keeper.Spec()
	p.hadSpec = !spec.IsZero()
	if p.definition.SpecWithGenesis(spec.GenesisTime).GenesisTime != r.final.state.Genesis() || r.head.state.Damaged() {
		p.archive.folded = r.final.state
		r = p.load()
	}
	before := r.problem
	if !r.head.state.Opened && p.followOldLog(ctx, &r) {
		r = p.load()
	}
	if !spec.IsZero() && !spec.CountsSlotsLike(p.definition.SpecWithGenesis(spec.GenesisTime)) {
		r.problem, r.isFinal, r.headNode, r.finalBlock = errOtherClock, false, nil, duty.Root{}
	} else {
		r.problem = p.readNodes(ctx, &r)
	}
	if r.problem == nil && r.head.state.Unexplained() {
		r.problem = poolstate.ErrOldLog
	}
	if r.head.state.Opened {
		p.offered.Store(nil)
	}
	if ctx.Err() != nil {
		return
	}
	if errors.Is(before, ErrContradiction) && r.problem != nil {
		r.problem = before // only a node that agrees with us ends it
	}
	p.report(before, r.problem)
	p.publish(r)
	if p.save(&r); errors.Is(r.unsaved, errDamaged) {
		p.mend(ctx, &r)
	}
	p.publish(r)
}

func (p *pool) report(before, now error) {
	log := p.keeper.Log.With("pool", p.definition.Name)
	if now == nil && !p.caughtUp && p.proofs > 0 {
		log.Info("we have caught up with the pool's log", "proofs", p.proofs)
	}
	p.caughtUp = p.caughtUp || now == nil
	switch {
	case now == nil && before != nil:
		log.Info("we read the pool's log again")
	case now != nil && (before == nil || errors.Is(now, ErrContradiction) && !errors.Is(before, ErrContradiction)):
		log.Warn("we cannot read the pool's log, so its validators cannot be moved, and a restart may hold them up", "error", now)
	}
}

func (p *pool) save(r *readings) {
	err := p.archive.save(r)
	if err != nil && r.unsaved == nil {
		p.keeper.Log.Error("we cannot save the pool's log, and keep it in memory; check the disk", "pool", p.definition.Name, "error", err)
	}
	r.unsaved = err
}

// fix makes the files whole again after somebody has changed them, as by putting a backup back. Our states stay.
func (p *pool) mend(ctx context.Context, r *readings) {
	onDisk, _ := p.archive.load(r.first) // what it lacks is fetched below
	if !r.final.list.Has(onDisk.list.Tip()) {
		onDisk = copied{state: r.first}
		p.archive.reset()
	}
	sources, hangUp := p.sources(r, p.keeper.Nodes()...)
	defer hangUp()
	state := onDisk.state
	for i := p.archive.saved; i < r.final.list.Len(); i++ {
		record, err := p.fetch(ctx, state, r.final.list.Header(i), sources)
		if err == nil {
			p.archive.hold(record)
			state, err = state.Fold(record)
		}
		if err != nil {
			p.archive.markDamaged() // so that the next update tries again
			return
		}
	}
	p.save(r)
}

// blocks is what one node has named as its head and as finalised.
type blocks struct {
	node        *execution.Client
	head, final execution.Block
	noFinal     error // why it has named no finalised block
	finalLags   error
}

// readNodes reads from the first node whose head and finalised block are fresh, or else from the one with the latest head.
func (p *pool) readNodes(ctx context.Context, r *readings) error {
	var stale []blocks
	var failures []error
	for _, node := range p.keeper.Nodes() {
		head, err := p.block(ctx, r, node.Head)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		b, isStale := blocks{node: node, head: head}, p.keeper.Now().Sub(r.clock.Moment(head.Time)) > freshSlots*p.slot()
		if b.final, b.noFinal = p.block(ctx, r, node.Finalized); !isStale && b.noFinal == nil {
			isStale, b.finalLags = p.judgeFinal(ctx, r.clock, node, head, b.final)
		}
		if isStale {
			stale = append(stale, b)
			continue
		}
		if err = p.readNode(ctx, r, b); err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	slices.SortStableFunc(stale, func(a, b blocks) int { return cmp.Compare(b.head.Time, a.head.Time) })
	for _, b := range stale {
		err := p.readNode(ctx, r, b)
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return cmp.Or(errors.Join(failures...), ErrNoNode)
}

// block asks a node for a block. One from the future would give views of starts that have yet to come.
func (p *pool) block(ctx context.Context, r *readings, ask func(context.Context) (execution.Block, error)) (execution.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, p.patience())
	defer cancel()
	b, err := ask(ctx)
	if r.final.state.Genesis() == 0 {
		b.Time = 0 // we can place no later block, so only the records from before genesis count
	}
	if ahead := r.clock.Moment(b.Time).Sub(p.keeper.Now()); ahead > p.slot() {
		return b, fmt.Errorf("an execution node has a block that lies %v ahead of our clock", ahead.Round(time.Second))
	}
	return b, err
}

func (p *pool) readNode(ctx context.Context, r *readings, b blocks) error {
	node, err := b.node, b.noFinal
	r.finalLags = b.finalLags
	hasNewFinal := err == nil && (b.final.Hash != r.finalBlock || b.final.Time != r.mark.Time)
	if !hasNewFinal && r.headNode == node && b.head == r.headBlock {
		return err
	}
	proven, failure := p.prove(ctx, r, b, hasNewFinal)
	if failure != nil {
		return failure
	}
	sources, hangUp := p.sources(r, node)
	defer hangUp()
	list, failure := r.head.list.Fetch(ctx, r.final.state.Lane.ID, proven.tip, sources...)
	if failure != nil {
		return failure
	}
	if hasNewFinal {
		err = p.readFinal(ctx, r, list.Through(proven.final.Time), proven.final, sources)
	}
	if errors.Is(err, ErrContradiction) {
		return fmt.Errorf("execution node %s: %w", node.Name(), err)
	}
	// A chain that has yet to finalise still has a head.
	return cmp.Or(err, p.readHead(ctx, r, node, list.Through(proven.head.Time), proven, sources))
}

// agrees reports whether a lane as of a block has the same records as our final ones, as far as both go.
func (r *readings) agrees(list lane.List, blockTime uint64) bool {
	ours, common := r.final.list, r.final.list.Common(list)
	lacksOurs := common < ours.Len() && (common < list.Len() || 0 < blockTime && ours.Header(common).Time <= blockTime)
	addsToOurs := common < list.Len() && r.isFinal && 0 < r.mark.Time && list.Header(common).Time <= r.mark.Time
	return !lacksOurs && !addsToOurs
}

func (p *pool) readFinal(ctx context.Context, r *readings, list lane.List, at execution.Block, sources []lane.Source) error {
	if !r.agrees(list, at.Time) {
		return ErrContradiction
	}
	if list.Len() < r.final.list.Len() || at.Time < r.mark.Time {
		return nil // the node lags
	}
	if common := r.head.list.Common(list); common < list.Len() {
		r.cutHead(common)
	}
	settle := func() {
		for len(r.tail) > 0 && r.final.list.Len() < list.Len() {
			r.final, r.tail = copied{list.Prefix(r.final.list.Len() + 1), r.tail[0]}, r.tail[1:]
			if r.final.list.Len()%saveEvery == 0 {
				p.save(r)
			}
		}
	}
	settle()
	if err := p.extend(ctx, r, list, sources, settle); err != nil {
		return err
	}
	r.mark, r.isFinal, r.finalBlock = finalMark{r.final.state.Lane.ID, list.Tip(), at.Time}, true, at.Hash
	return nil
}

func (p *pool) readHead(
	ctx context.Context, r *readings, node *execution.Client, list lane.List, proven proven, sources []lane.Source,
) error {
	at := proven.head
	if !r.agrees(list, at.Time) {
		return fmt.Errorf("execution node %s: its head is on a branch that finality has left", node.Name())
	}
	if list.Len() < r.final.list.Len() || at.Time < r.mark.Time {
		return nil // the node lags
	}
	defer p.scout(r, list, func(h anchor.Header) ([]byte, error) { return lane.FetchBody(ctx, r.first.Lane.ID, h, sources...) })
	r.cutHead(r.head.list.Common(list))
	if err := p.extend(ctx, r, list, sources, func() {}); err != nil {
		return err
	}
	r.headBlock, r.headNode, r.headBy = at, node, proven.by
	return nil
}

// cutHead keeps the head's first records, which include the final ones. The head is then that of no block.
func (r *readings) cutHead(keep int) {
	r.headNode = nil
	r.tail = slices.Clip(r.tail[:keep-r.final.list.Len()])
	if r.head = (copied{r.head.list.Prefix(keep), r.final.state}); len(r.tail) > 0 {
		r.head.state = r.tail[len(r.tail)-1]
	}
}

// extend adds to the head the records that only a list has, and calls folded after each.
func (p *pool) extend(ctx context.Context, r *readings, list lane.List, sources []lane.Source, folded func()) error {
	id := r.first.Lane.ID
	feed := poolstate.Feed{
		Records: uint64(list.Len()),
		Next: func(state *poolstate.State) (lane.Record, error) {
			h := list.Header(int(state.Records))
			if err := p.checkRoom(h); err != nil {
				return lane.Record{}, err
			}
			return p.fetch(ctx, state, h, sources)
		},
		Check: func(word anchor.Word, h anchor.Header, verify func() bool) bool {
			return p.keeper.OnProof(Proof{id, word, h.Time}, verify)
		},
	}
	for step, err := range r.head.state.VerifiedBy(p.verifier()).Steps(feed) {
		if err = cmp.Or(err, p.checkRoom(step.Record.Header)); err != nil {
			return err
		}
		if p.archive.add(step); step.Proved {
			p.proofs++
		}
		r.head, r.tail = copied{list.Prefix(int(step.After.Records)), step.After}, append(r.tail, step.After)

		log := p.keeper.Log.With("pool", p.definition.Name, "record", step.After.Records)
		if step.Void == nil {
			log.Info("the pool's log has a new entry", "entry", step.Entry.Summary())
		} else {
			log.Debug("the pool's log has a void record", "reason", step.Void)
		}
		folded()
	}
	return nil
}

// verifier takes every core while no duty can need one: before we have caught up with our only pool.
func (p *pool) verifier() *poolstate.Verifier {
	if p.caughtUp || len(p.keeper.linkedPools()) > 1 {
		return nil
	}
	return &poolstate.Verifier{Cores: runtime.GOMAXPROCS(0)}
}

// fetch returns the record that follows a state, with its body if the fold needs that.
func (p *pool) fetch(ctx context.Context, state *poolstate.State, h anchor.Header, sources []lane.Source) (lane.Record, error) {
	if !state.Wants(h) {
		return lane.Record{Header: h}, nil
	}
	body, err := p.archive.body(h.BodyHash)
	if err != nil || !h.Covers(body) {
		if body, err = lane.FetchBody(ctx, state.Lane.ID, h, sources...); err != nil {
			return lane.Record{}, err
		}
	}
	return lane.Record{Header: h, Body: body}, nil
}
