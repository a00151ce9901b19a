package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Dropped returns the entries that takeovers have dropped, by height, but for those that the log has made good.
func (p *Pool) Dropped() ([]poollog.Decided, error) {
	dropped, err := p.store.Dropped()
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
			logged := loggedSharing(p.State(), o)
			return logged == nil || !slices.Contains(logged.Watermarks, o.Watermark)
		})
	}), err
}

// loggedSharing returns the sharing that an outcome names, or nil if the log does not have it.
func loggedSharing(state *poollog.State, o poollog.Outcome) *poollog.LoggedSharing {
	v := state.Validators[o.Ticket]
	if v == nil || int(o.Generation) >= len(v.Generations) {
		return nil
	}
	return v.Generations[o.Generation].Sharing(o.Sharing)
}

// AppendDropped appends again, in their order, the dropped entries that still fit the log. The members may be signing
// with a dropped sharing, and may have erased the shares that could deal it again.
//
// A mandate fits while it follows the log's last one.
// A sharing fits if the same move is open for it as before. The guardian orders that move again if need be.
// An admission waits for the delay again.
func (p *Pool) AppendDropped(ctx context.Context) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	all, err := p.store.Dropped()
	if err != nil {
		return err
	}
	defer p.writer.Spread(ctx)
	known := map[manifest.Digest]*poollog.Entry{}
	for _, entry := range slices.Concat(p.log.Entries(), all) {
		known[entry.Digest()] = &entry.Entry
	}
	for i, entry := range all {
		p.Progress("appending the dropped entries", i, len(all))
		if err := p.appendAgain(ctx, entry.Change, movesClosedBy(&entry.Entry, known)); err != nil {
			return fmt.Errorf("entry %d, %s: %w", entry.Height, entry.Summary(), err)
		}
	}
	return nil
}

// closedMove is the move that a dropped sharing had closed, and the mandate that had ordered it.
type closedMove struct {
	poollog.Move
	mandate *poollog.Mandate
}

// closedMoves go by ticket.
type closedMoves map[manifest.Digest]closedMove

// movesClosedBy looks back along an entry's own branch, as far as that is known, for the moves of its sharings.
func movesClosedBy(entry *poollog.Entry, known map[manifest.Digest]*poollog.Entry) closedMoves {
	missing := map[manifest.Digest]bool{}
	for _, o := range entry.Sharings {
		missing[o.Ticket] = true
	}
	closed := closedMoves{}
	for at := known[entry.Previous]; at != nil && len(missing) > 0; at = known[at.Previous] {
		if at.Mandate == nil {
			continue
		}
		for _, move := range at.Mandate.Moves() {
			if missing[move.Ticket] {
				closed[move.Ticket] = closedMove{move, at.Mandate}
				delete(missing, move.Ticket)
			}
		}
	}
	return closed
}

func (p *Pool) appendAgain(ctx context.Context, dropped poollog.Change, closed closedMoves) error {
	if orders := ordersToReopen(p.State(), dropped.Sharings, closed); len(orders) > 0 {
		if err := p.order(ctx, orders...); err != nil {
			return err
		}
	}
	return p.writer.Append(ctx, func(state *poollog.State) (*poollog.Change, error) {
		return partThatFits(state, dropped, closed), nil
	})
}

// ordersToReopen returns orders for the moves that dropped sharings need open, as far as the log's rules allow them.
// It leaves out what another guardian has ordered, since that guardian may have been stolen.
func ordersToReopen(state *poollog.State, sharings []poollog.Outcome, closed closedMoves) (orders []poollog.Order) {
	var mandates []*poollog.Mandate
	needed := map[*poollog.Mandate][]poollog.Move{}
	for _, o := range sharings {
		move, found := closed[o.Ticket]
		if !found || !canTake(state, o) || isOpen(state, move.Move) || hasOtherFirstSharing(state, o) {
			continue
		}
		if needed[move.mandate] == nil {
			mandates = append(mandates, move.mandate)
		}
		needed[move.mandate] = append(needed[move.mandate], move.Move)
	}
	for _, mandate := range mandates {
		if mandate.Verify(state.Pool, state.Guardian) != nil {
			continue
		}
		allowed := func(moves ...poollog.Move) bool {
			_, err := poollog.Draft(state, withMoves(mandate.Order, moves))
			return err == nil
		}
		moves := needed[mandate]
		if !allowed(moves...) {
			moves = filter(moves, func(move poollog.Move) bool { return allowed(move) })
		}
		if len(moves) > 0 {
			orders = append(orders, withMoves(mandate.Order, moves))
		}
	}
	return orders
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
	}
	return poollog.Order{Reshare: moves}
}

// hasOtherFirstSharing is true of a key that was made or imported anew. Its dropped sharing must not outrank that one.
func hasOtherFirstSharing(state *poollog.State, o poollog.Outcome) bool {
	v := state.Validators[o.Ticket]
	return o.Generation == 0 && v != nil && len(v.Generations) > 0
}

func isOpen(state *poollog.State, move poollog.Move) bool {
	v := state.Validators[move.Ticket]
	return v != nil && v.Open != nil && v.Open.Generation == move.Generation &&
		slices.Equal(v.Open.Members, move.Members)
}

// canTake reports whether a state lacks a sharing, and could take it if its move were open.
func canTake(state *poollog.State, o poollog.Outcome) bool {
	if state.Validators[o.Ticket] == nil {
		return o.Generation == 0
	}
	return loggedSharing(state, o) == nil && !isLate(state, o)
}

func isLate(state *poollog.State, o poollog.Outcome) bool {
	return o.Generation > 0 && o.Watermark.Target <= state.Validators[o.Ticket].LastEpoch()
}

// partThatFits returns what a state can take of a dropped change, or nil.
func partThatFits(state *poollog.State, dropped poollog.Change, closed closedMoves) *poollog.Change {
	if dropped.Mandate != nil && dropped.Mandate.Previous == state.LastMandate {
		return &dropped
	}
	var change poollog.Change
	change.Sharings = filter(dropped.Sharings, func(o poollog.Outcome) bool {
		move, found := closed[o.Ticket]
		return found && canTake(state, o) && isOpen(state, move.Move)
	})
	change.Watermarks = filter(dropped.Watermarks, func(o poollog.Outcome) bool {
		logged := loggedSharing(state, o)
		return logged != nil && !slices.Contains(logged.Watermarks, o.Watermark) && !isLate(state, o)
	})
	if len(change.Sharings)+len(change.Watermarks) == 0 {
		return nil
	}
	return &change
}
