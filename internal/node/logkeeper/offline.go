package logkeeper

import (
	"log/slog"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// ReadState returns what the log beside a pool's definition folds to. It changes nothing, so the operator may be running.
func ReadState(definitionPath string) (*poollog.State, error) {
	definition, err := manifest.LoadPoolDefinition(definitionPath)
	if err != nil {
		return nil, err
	}
	files, err := openFiles(filepath.Dir(definitionPath), definition.ID(), slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	if err := files.findEntries(); err != nil {
		return nil, err
	}
	entries := make([]poollog.Decided, files.Height())
	for i := range entries {
		entry, err := files.readEntry(uint64(i) + 1)
		if err != nil {
			return nil, err
		}
		entries[i] = *entry
	}
	return poollog.Fold(definition, entries)
}
