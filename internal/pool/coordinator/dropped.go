package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A takeover drops entries, but it cannot undo what members have done by them. So the dropped sharings and watermarks
// go back into the log before any command touches a key. The operators keep them, for a folder that has not.

// Dropped returns the entries that takeovers have dropped, by height, but for those that the log has made good.
// It asks the operators too, and changes nothing there.
func (p *Pool) Dropped(ctx context.Context) ([]poollog.Decided, error) {
	dropped, err := p.allDropped(ctx)
	return filter(dropped, func(entry poollog.Decided) bool {
		switch {
		case entry.Takeover() != nil:
			return false // a later takeover has overruled it
		case entry.Mandate != nil:
			return !p.log.HasMandate(entry.Mandate.Digest())
		case entry.Confirm != nil:
			return !p.log.Confirms(*entry.Confirm)
		}
		return slices.ContainsFunc(slices.Concat(entry.Sharings, entry.Watermarks), func(o poollog.Outcome) bool {
			return !p.State().Has(o)
		})
	}), err
}

// allDropped adds the operators' dropped entries to the store's, and returns them all by height.
func (p *Pool) allDropped(ctx context.Context) ([]poollog.Decided, error) {
	known, err := p.store.Dropped()
	if err != nil || p.State().Takeover == 0 {
		return known, err
	}
	fetched := p.writer.FetchDropped(ctx, known)
	if len(fetched) == 0 {
		return known, ctx.Err()
	}
	if err := p.store.AddDropped(fetched); err != nil {
		return nil, err
	}
	return p.store.Dropped()
}

// droppedEntry is a dropped entry with the outcomes that the log lacked when it was read.
type droppedEntry struct {
	*poollog.Entry
	outcomes []droppedOutcome
}

// droppedOutcome is a sharing or a watermark, with the move that the sharing was dealt for.
type droppedOutcome struct {
	poollog.Outcome
	move    poollog.Move
	mandate *poollog.Mandate
}

// readDropped returns the dropped entries by height. It leaves out the watermarks that witnesses would refuse today,
// and the lists of members that have lost to another.
func (p *Pool) readDropped(ctx context.Context) ([]droppedEntry, error) {
	if p.State().Takeover == 0 {
		return nil, nil
	}
	p.writer.Spread(ctx) // an operator drops entries only once it has the takeover
	all, err := p.allDropped(ctx)
	if err != nil {
		return nil, err
	}
	known := map[manifest.Digest]*poollog.Entry{}
	for _, entry := range slices.Concat(p.log.Entries(), all) {
		known[entry.Digest()] = &entry.Entry
	}
	chain := p.chainBySpec()
	var entries []droppedEntry
	for _, entry := range all {
		lacking := filter(slices.Concat(entry.Sharings, entry.Watermarks), func(o poollog.Outcome) bool {
			change := poollog.Change{Watermarks: []poollog.Outcome{o}}
			return !p.State().Has(o) && poollog.CheckTimely(&change, chain, time.Now()) == nil
		})
		entries = append(entries, droppedEntry{&entry.Entry, withTheirMoves(lacking, entry.Previous, known)})
	}
	p.leaveOutBeatenLists(ctx, entries)
	return entries, ctx.Err()
}

// chainBySpec needs no beacon node. It returns nil while the genesis time is unknown.
func (p *Pool) chainBySpec() *duty.Chain {
	spec, err := p.ChainSpec()
	if err != nil {
		return nil
	}
	return duty.NewChain(p.Definition().Network, spec)
}

// withTheirMoves looks back from an entry, along its own branch, for the last move of each outcome's generation.
// The mandate of a mending's move is the standing rule.
func withTheirMoves(
	outcomes []poollog.Outcome, from manifest.Digest, known map[manifest.Digest]*poollog.Entry,
) (found []droppedOutcome) {
	missing := map[manifest.Digest]poollog.Outcome{}
	for _, o := range outcomes {
		missing[o.Ticket] = o
	}
	for at := known[from]; at != nil && len(missing) > 0; at = known[at.Previous] {
		moves, mandate := movesOf(at, known)
		for _, move := range moves {
			o, isMissing := missing[move.Ticket]
			if isMissing && o.Generation == move.Generation {
				found = append(found, droppedOutcome{o, move, mandate})
				delete(missing, move.Ticket)
			}
		}
	}
	return found
}

// movesOf returns the moves that an entry opens, and the mandate that allows them.
func movesOf(
	entry *poollog.Entry, known map[manifest.Digest]*poollog.Entry,
) (moves []poollog.Move, _ *poollog.Mandate) {
	if entry.Mandate != nil {
		return entry.Mandate.Moves(), entry.Mandate
	}
	if entry.Mending == nil {
		return nil, nil
	}
	for _, seat := range entry.Mending.Seats {
		moves = append(moves, seat.Move)
	}
	for at := entry; at != nil; at = known[at.Previous] {
		if at.Mandate != nil && at.Mandate.Rule != nil {
			return moves, at.Mandate
		}
	}
	return nil, nil
}

// checkNothingDropped fails while the log can take a dropped sharing or watermark again. Until then the log does not
// say who holds that key, and a command could give the key to other members.
func (p *Pool) checkNothingDropped(ctx context.Context) error {
	entries, err := p.readDropped(ctx)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		orders, _ := ordersToReopen(p.State(), entry.outcomes)
		if len(orders) > 0 || partThatFits(p.State(), entry.outcomes) != nil {
			return fmt.Errorf("a takeover has dropped entry %d, by which members may hold shares: "+
				"run `splitkey pool apply --dropped` first", entry.Height)
		}
	}
	if p.findOverruled(entries).cameBack {
		return errors.New("a dropped mandate is back in the log, without the later one that had overruled it: " +
			"run `splitkey pool apply --dropped` again, with the guardian")
	}
	return nil
}

// ErrStillDropped says that the log's rules keep out a dropped sharing or watermark.
var ErrStillDropped = errors.New("the log does not take all of the dropped sharings and watermarks")

// AppendDropped appends again, in their order, the dropped entries that still fit the log. The members may be signing
// with a dropped sharing, and may have erased the shares that could deal it again.
//
// A mandate fits while it follows the log's last one. An admission waits for the delay again.
// A sharing fits if the same move is open for it as before. The guardian orders that move again if need be.
// Last, the guardian ends each move and rule that was overruled by a mandate which does not fit.
func (p *Pool) AppendDropped(ctx context.Context) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	entries, err := p.readDropped(ctx)
	if err != nil {
		return err
	}
	defer p.writer.Spread(ctx)
	var firstRefusal error
	for i, entry := range entries {
		p.Progress("appending the dropped entries", i, len(entries))
		orders, refusal := ordersToReopen(p.State(), entry.outcomes)
		if refusal != nil && firstRefusal == nil {
			firstRefusal = fmt.Errorf("%w: entry %d: %w", ErrStillDropped, entry.Height, refusal)
		}
		if err := p.appendAgain(ctx, entry, orders); err != nil {
			return fmt.Errorf("entry %d, %s: %w", entry.Height, entry.Summary(), err)
		}
	}
	return cmp.Or(p.order(ctx, p.findOverruled(entries).orders()...), firstRefusal)
}

func (p *Pool) appendAgain(ctx context.Context, entry droppedEntry, orders []poollog.Order) error {
	if err := p.order(ctx, orders...); err != nil {
		return err
	}
	fitting := func(state *poollog.State) (*poollog.Change, error) {
		if entry.Mandate != nil && p.mandateFits(state, entry.Mandate) {
			return &entry.Change, nil
		}
		return partThatFits(state, entry.outcomes), nil
	}
	for {
		err := p.writer.Append(ctx, fitting)
		if err != nil || partThatFits(p.State(), entry.outcomes) == nil {
			return err
		}
	}
}

// mandateFits is false for a change of witnesses, since the takeover has named later ones.
func (p *Pool) mandateFits(state *poollog.State, mandate *poollog.Mandate) bool {
	if mandate.Previous != state.LastMandate || len(mandate.Witnesses) > 0 {
		return false
	}
	_, refusal := poollog.Draft(state, mandate.Order)
	untimely := poollog.CheckTimely(&poollog.Change{Mandate: mandate}, p.chainBySpec(), time.Now())
	return cmp.Or(refusal, untimely, mandate.Verify(state.Pool, state.Guardian)) == nil
}

// partThatFits returns an entry's worth of the outcomes that a state lacks and can take, or nil.
func partThatFits(state *poollog.State, outcomes []droppedOutcome) *poollog.Change {
	var sharings, watermarks []poollog.Outcome
	for _, o := range outcomes {
		switch {
		case state.Has(o.Outcome):
		case o.isLaterWatermark(state):
			watermarks = append(watermarks, o.Outcome)
		case o.isOpen(state):
			sharings = append(sharings, o.Outcome)
		}
	}
	switch {
	case len(sharings) > 0:
		return &poollog.Change{Sharings: sharings}
	case len(watermarks) > 0:
		return &poollog.Change{Watermarks: watermarks}
	}
	return nil
}

// isLaterWatermark reports whether a state can take an outcome with no mandate.
func (o droppedOutcome) isLaterWatermark(state *poollog.State) bool {
	logged := state.SharingOf(o.Outcome)
	if logged == nil {
		return false
	}
	if o.Generation == 0 {
		return len(logged.Watermarks) < poollog.MaxImportWatermarks
	}
	return o.Watermark.Target > state.Validators[o.Ticket].LastEpoch()
}

func (o droppedOutcome) isOpen(state *poollog.State) bool {
	v := state.Validators[o.Ticket]
	return v != nil && v.Open != nil && v.Open.Generation == o.Generation &&
		slices.Equal(v.Open.Members, o.move.Members) && !o.isInFullImport(state)
}

// isInFullImport is true of a watermark for which its sharing has no room. Importing the key anew mends that.
func (o droppedOutcome) isInFullImport(state *poollog.State) bool {
	return o.Generation == 0 && state.SharingOf(o.Outcome) != nil
}

// ordersToReopen returns orders for the moves that dropped outcomes need open, and why the first of the others cannot
// be ordered. It leaves out what another guardian has ordered, since that guardian may have been stolen.
func ordersToReopen(state *poollog.State, outcomes []droppedOutcome) (orders []poollog.Order, refusal error) {
	var mandates []*poollog.Mandate
	needed := map[*poollog.Mandate][]poollog.Move{}
	for _, o := range outcomes {
		if state.Has(o.Outcome) || o.isLaterWatermark(state) || o.isOpen(state) || o.isInFullImport(state) {
			continue
		}
		if needed[o.mandate] == nil {
			mandates = append(mandates, o.mandate)
		}
		needed[o.mandate] = append(needed[o.mandate], o.move)
	}
	for _, mandate := range mandates {
		if mandate.Verify(state.Pool, state.Guardian) != nil {
			refusal = cmp.Or(refusal, errors.New("another guardian had ordered it"))
			continue
		}
		check := func(moves ...poollog.Move) error {
			_, err := poollog.Draft(state, withMoves(mandate.Order, moves))
			return err
		}
		moves := needed[mandate]
		if err := check(moves...); err != nil {
			refusal = cmp.Or(refusal, err)
			moves = filter(moves, func(move poollog.Move) bool { return check(move) == nil })
		}
		if len(moves) > 0 {
			orders = append(orders, withMoves(mandate.Order, moves))
		}
	}
	return orders, refusal
}

// withMoves returns an order of the same kind and terms as another, for some of its moves.
func withMoves(order poollog.Order, moves []poollog.Move) poollog.Order {
	switch {
	case order.Create != nil:
		create := *order.Create
		create.Moves = moves
		return poollog.Order{Create: &create}
	case order.Import != nil:
		imports := *order.Import
		imports.Moves = moves
		return poollog.Order{Import: &imports}
	case len(order.Stop) > 0:
		return poollog.Order{Stop: filter(order.Stop, func(stop poollog.Stop) bool {
			return slices.ContainsFunc(moves, func(move poollog.Move) bool { return move.Ticket == stop.Ticket })
		})}
	}
	return poollog.Order{Reshare: moves}
}
