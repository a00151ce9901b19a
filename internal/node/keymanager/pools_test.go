package keymanager

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestPoolKeysAreReadAgainOnlyWhenTheFolderChangesOrTheyAreOld(t *testing.T) {
	folder, known := t.TempDir(), new(poolKeys)
	save := func(key manifest.Key, modified int64) {
		err := manifest.Save(filepath.Join(folder, "pool.json"), manifest.PoolDefinition{Key: key})
		if err := errors.Join(err, os.Chtimes(folder, time.Time{}, time.Unix(modified, 0))); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(when string, key manifest.Key, age time.Duration, want bool) {
		if known.readAt = time.Now().Add(-age); known.has(folder, key) != want {
			t.Errorf("%s: the key is known: %v", when, !want)
		}
	}
	const fresh = -time.Hour // however slow the test is
	save(manifest.Key{1}, 1)
	expect("at first", manifest.Key{1}, fresh, true)
	save(manifest.Key{2}, 2)
	expect("after a change", manifest.Key{2}, fresh, true)
	save(manifest.Key{3}, 2)
	expect("with no sign of a change", manifest.Key{3}, fresh, false)
	expect("a while later", manifest.Key{3}, 2*poolKeysLife, true)
}
