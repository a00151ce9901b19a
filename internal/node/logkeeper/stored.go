package logkeeper

import (
	"log/slog"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// StoredStates returns what each log in a Keeper's folder folds to, by the pool's id. It changes nothing, so a Keeper
// may be running. A log that cannot be read is left out.
func StoredStates(folder string) map[manifest.Digest]*poollog.State {
	states := map[manifest.Digest]*poollog.State{}
	for _, path := range manifest.Files(folder) {
		definition, err := manifest.LoadPoolDefinition(path)
		if err != nil {
			continue
		}
		if state, err := storedState(folder, definition); err == nil {
			states[state.Pool] = state
		}
	}
	return states
}

func storedState(folder string, definition manifest.PoolDefinition) (*poollog.State, error) {
	f, err := openFiles(folder, definition.ID(), slog.New(slog.DiscardHandler))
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
