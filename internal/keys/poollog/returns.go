package poollog

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A move that is ordered for a dropped sharing needs no evidence that its key has no other members, since those who
// hold that sharing stay in doubt. Shares that were dealt anew would not. So its mandate names the one sharing that may
// close it, and the hot key can do nothing else with it.

// maxReturns is the most moves in such a mandate, which must still fit an entry.
const maxReturns = MaxItems / 2

// ErrOnlyForDropped says that a move cannot be dealt.
var ErrOnlyForDropped = errors.New("its open move is only for a sharing that a takeover has dropped")

// Takes reports whether a sharing may close the move.
func (m *OpenMove) Takes(sharing manifest.Digest) bool {
	return m.Dropped == nil || *m.Dropped == sharing
}

// DraftReturns is Draft for the moves of dropped sharings, which it gets by ticket. A stop deals nothing, and needs none.
func DraftReturns(state *State, dropped map[manifest.Digest]manifest.Digest, orders ...Order) ([]Mandate, error) {
	var drafts []Mandate
	for _, order := range orders {
		if len(order.Moves()) == 0 || len(order.Stop) > 0 {
			drafts = append(drafts, order.drafts()...)
			continue
		}
		for moves := range slices.Chunk(order.Moves(), maxReturns) {
			draft := Mandate{Order: order.WithMoves(moves)}
			for _, move := range moves {
				draft.Dropped = append(draft.Dropped, dropped[move.Ticket])
			}
			drafts = append(drafts, draft)
		}
	}
	return state.chain(drafts)
}

// WithMoves returns an order of the same kind and terms, for some of its moves.
func (o Order) WithMoves(moves []Move) Order {
	switch {
	case o.Create != nil:
		create := *o.Create
		create.Moves = moves
		return Order{Create: &create}
	case o.Import != nil:
		imports := *o.Import
		imports.Moves = moves
		return Order{Import: &imports}
	case len(o.Stop) > 0:
		return Order{Stop: slices.DeleteFunc(slices.Clone(o.Stop), func(stop Stop) bool {
			return !slices.ContainsFunc(moves, func(move Move) bool { return move.Ticket == stop.Ticket })
		})}
	}
	return Order{Reshare: moves}
}

func (m *Mandate) checkShape() error {
	if err := m.Order.checkShape(); err != nil || len(m.Dropped) == 0 {
		return err
	}
	tickets := map[manifest.Digest]bool{}
	for _, move := range m.Moves() {
		tickets[move.Ticket] = true
	}
	if len(m.Stop) > 0 || len(m.Dropped) != len(m.Moves()) || len(m.Dropped) != len(tickets) {
		return errors.New("a mandate that names dropped sharings has one move for each, of different keys, and no stop")
	}
	return nil
}

// openMoves carries out an order to create, import or reshare.
func (s *State) openMoves(mandate *Mandate) (err error) {
	switch {
	case mandate.Create != nil:
		err = s.openCreations(mandate.Create)
	case mandate.Import != nil:
		err = s.openImports(mandate.Import)
	default:
		err = forEach(mandate.Reshare, s.openResharing)
	}
	if err != nil {
		return err
	}
	for i, sharing := range mandate.Dropped {
		s.Validators[mandate.Moves()[i].Ticket].Open.Dropped = &sharing // no other state has this move
	}
	for _, move := range mandate.Reshare {
		s.Validators[move.Ticket].noteOrder()
	}
	return nil
}
