package poollog

import (
	"errors"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A move that is ordered for a dropped sharing needs no evidence that its key has no other members, since those who
// hold that sharing stay in doubt. Shares that were dealt anew would not. So its mandate names the one sharing that may
// close it, and the hot key can do nothing else with it.

// ErrOnlyForDropped says that a move cannot be dealt.
var ErrOnlyForDropped = errors.New("its open move is only for a sharing that a takeover has dropped")

// Takes reports whether a sharing may close the move.
func (m *OpenMove) Takes(sharing manifest.Digest) bool {
	return m.Dropped == nil || *m.Dropped == sharing
}

func (m *Mandate) checkShape() error {
	if err := m.Order.checkShape(); err != nil || len(m.Dropped) == 0 {
		return err
	}
	validatorIDs := map[manifest.Digest]bool{}
	for _, move := range m.Moves() {
		validatorIDs[move.ValidatorID] = true
	}
	if len(m.Stop) > 0 || len(m.Dropped) != len(m.Moves()) || len(m.Dropped) != len(validatorIDs) {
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
		s.Validators[mandate.Moves()[i].ValidatorID].Open.Dropped = &sharing // no other state has this move
	}
	return nil
}
