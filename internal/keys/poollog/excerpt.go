package poollog

import (
	"errors"
	"fmt"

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
	if f.Log == nil {
		return nil, nil
	}
	if err := f.Log.Definition.Verify(); err != nil {
		return nil, err
	}
	state, err := Fold(f.Log.Definition, f.Log.Entries)
	if err != nil {
		return nil, err
	}
	// Each mandate is checked, or a decoy could vouch for entries that a takeover has dropped.
	last := state.LastMandate
	for i := range f.Mandates {
		switch mandate := &f.Mandates[i]; {
		case mandate.Pool != state.Pool:
			return nil, errors.New("it is the log of another pool")
		case !mandate.IsChained():
		case mandate.Previous != last:
			return nil, fmt.Errorf("mandate %d does not follow it", i+1)
		default:
			last = mandate.Digest()
		}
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
