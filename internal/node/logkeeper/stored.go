package logkeeper

import (
	"errors"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// StoredStates returns what the final records in a Keeper's folder fold to, by the pool's id. It changes nothing, so a
// Keeper may be running. A log that cannot be read is left out. The genesis time is the one that the operator has confirmed.
func StoredStates(folder string, genesis uint32) map[manifest.Digest]*poolstate.State {
	states := map[manifest.Digest]*poolstate.State{}
	for _, path := range manifest.Files(folder) {
		if state, err := StoredState(path, genesis); err == nil {
			states[state.Pool] = state
		}
	}
	return states
}

// StoredState is StoredStates for the log beside one pool's definition. A damaged end counts as not there.
func StoredState(definitionPath string, genesis uint32) (*poolstate.State, error) {
	definition, err := manifest.LoadPoolDefinition(definitionPath)
	if err != nil {
		return nil, err
	}
	a := newArchive(filepath.Dir(definitionPath), definition.ID())
	state, _, err := a.begin(definition, genesis)
	if (err == nil || errors.Is(err, errDamaged)) && state.HasLane() {
		var final copied
		final, err = a.load(state)
		state = final.state
	}
	if err != nil && !errors.Is(err, errDamaged) {
		return nil, err
	}
	return state, nil
}
