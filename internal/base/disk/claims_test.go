package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An empty folder that takes the place of ours is what an unmount leaves.
func TestNothingIsWrittenBeneathAClaimedFolder(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, away := t.TempDir(), filepath.Join(t.TempDir(), "volume")
	lock, err := LockItself(dir)
	check(err)
	opened, err := OS(dir)
	check(err)
	writes := []func() error{
		func() error { return Replace(opened, "keys", nil) },
		func() error { return Save(filepath.Join(dir, "note"), nil) },
		func() error { return Save(filepath.Join(dir, "tables", "old", "tree"), nil) },
	}
	allWork := func() {
		t.Helper()
		for _, write := range writes {
			check(write())
		}
	}

	check(errors.Join(os.Rename(dir, away), os.Mkdir(dir, 0o700)))
	for i, write := range writes {
		if err := write(); err == nil || !strings.Contains(err.Error(), "unmounted") {
			t.Errorf("write %d says %v", i, err)
		}
	}
	check(os.Remove(dir)) // which fails unless it is empty
	check(os.Rename(away, dir))
	allWork()

	check(errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	allWork()

	check(lock.Close())
	check(errors.Join(os.Rename(dir, away), os.Mkdir(dir, 0o700)))
	allWork()
}
