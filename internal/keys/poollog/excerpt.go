package poollog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Excerpt is a pool's log up to a draft. It proves to a guardian with no network who holds each key now.
type Excerpt struct {
	Definition manifest.PoolDefinition `codec:"1,definition"`
	Entries    []Decided               `codec:"2,entries"`
	Unknown    codec.Unknown
}

// StateBefore returns the state that the file's chained mandates follow, or nil if the file has no log.
// The file may be a stranger's: a mandate names the definition by the pool's id, and the guardian and the witnesses
// have signed the rest.
func (f *MandateFile) StateBefore() (*State, error) {
	first := slices.IndexFunc(f.Mandates, func(m Mandate) bool { return m.IsChained() })
	if f.Log == nil || first < 0 {
		return nil, nil
	}
	e, mandate := f.Log, &f.Mandates[first]
	if e.Definition.ID() != mandate.Pool {
		return nil, errors.New("it is the log of another pool")
	}
	if err := e.Definition.Verify(); err != nil {
		return nil, err
	}
	state, err := Fold(e.Definition, e.Entries)
	if err != nil {
		return nil, err
	}
	if state.LastMandate != mandate.Previous {
		return nil, fmt.Errorf("its last mandate is not %x, which the draft follows", mandate.Previous[:6])
	}
	return state, nil
}

// MembersBefore returns the members from which a move takes a key, or nil if the log does not show them.
func (s *State) MembersBefore(move Move) []cluster.OperatorID {
	v := s.Validators[move.Ticket]
	if v == nil || v.Newest() == nil || v.PublicKey != move.PublicKey || int(move.Generation) > len(v.Generations) {
		return nil
	}
	// A generation that the log has already is dealt again.
	return v.Generations[min(int(move.Generation), len(v.Generations)-1)].Members
}
