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
	var entries []poollog.Decided
	previous := definition.ID()
	for height := range f.Height() {
		entry, err := f.readEntry(height + 1)
		if err != nil {
			return nil, err
		}
		if entry.Previous != previous {
			break // as the Keeper does at a gap
		}
		entries, previous = append(entries, *entry), entry.Digest()
	}
	return poollog.Fold(definition, entries)
}
