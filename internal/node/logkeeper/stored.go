package logkeeper

import (
	"log/slog"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// StoredStates returns what each log in a Keeper's folder folds to, by the pool's id. It changes nothing, so a Keeper
// may be running. A log that cannot be read is left out.
func StoredStates(folder string) map[manifest.Digest]*poollog.State {
	states := map[manifest.Digest]*poollog.State{}
	for _, path := range manifest.Files(folder) {
		if state, err := StoredState(path); err == nil {
			states[state.Pool] = state
		}
	}
	return states
}

// StoredState is StoredStates for the log beside one pool's definition.
func StoredState(definitionPath string) (*poollog.State, error) {
	definition, err := manifest.LoadPoolDefinition(definitionPath)
	if err != nil {
		return nil, err
	}
	f, err := openFiles(filepath.Dir(definitionPath), definition.ID(), slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	if err := f.findEntries(); err != nil {
		return nil, err
	}
	entries := make([]poollog.Decided, f.Height())
	for i := range entries {
		entry, err := f.readEntry(uint64(i + 1))
		if err != nil {
			return nil, err
		}
		entries[i] = *entry
	}
	return poollog.Fold(definition, entries)
}
