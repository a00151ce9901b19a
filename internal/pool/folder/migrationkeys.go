package folder

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// migrationNote is an empty file. Its loss costs at most one more change of the hot key.
func migrationNote(key manifest.Key) string { return fmt.Sprintf("pool.%x.migration", key[:8]) }

// MakeMigrationKey is MakeNextKey, and notes that the key is younger than the witnesses' log.
func (f *Folder) MakeMigrationKey(cost vault.Cost) (manifest.Key, error) {
	key, err := f.MakeNextKey(cost)
	if err != nil {
		return key, err
	}
	return key, disk.Save(f.Path(migrationNote(key)), nil)
}

// IsMigrationKey reports whether MakeMigrationKey is known to have made a key in this folder.
func (f *Folder) IsMigrationKey(key manifest.Key) bool { return exists(f.Path(migrationNote(key))) }
