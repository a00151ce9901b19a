package disk_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// plantings put something at a path, which may lead to a precious file.
var plantings = map[string]func(path, precious string) error{
	"a symbolic link": func(path, precious string) error { return os.Symlink(precious, path) },
	"a dangling link": func(path, precious string) error { return os.Symlink(precious+".absent", path) },
	"a pipe":          func(path, _ string) error { return syscall.Mkfifo(path, 0o666) },
	"a folder":        func(path, _ string) error { return os.Mkdir(path, 0o777) },
	"a hard link":     func(path, precious string) error { return os.Link(precious, path) },
}

func expectContents(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("%s holds %q, not %q: %v", filepath.Base(path), got, want, err)
	}
}

func TestASaveWritesThroughNothingThatWasPlanted(t *testing.T) {
	for name, plant := range plantings {
		t.Run(name, func(t *testing.T) {
			path, precious := filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "precious")
			must(t, os.WriteFile(precious, []byte("key"), 0o600))
			must(t, os.Chmod(precious, 0o666))
			must(t, plant(path+".tmp", precious))
			must(t, disk.Save(path, []byte("new")))
			expectContents(t, path, "new")
			expectContents(t, precious, "key")
			if _, err := os.Stat(precious + ".absent"); err == nil || disk.Exposed(path) {
				t.Error("the save has made a file elsewhere, or one that others can read")
			}
		})
	}
}

func TestASaveReplacesOnlyARegularFile(t *testing.T) {
	for name, plant := range plantings {
		if name == "a hard link" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			path, precious := filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "precious")
			must(t, os.WriteFile(precious, []byte("key"), 0o600))
			must(t, plant(path, precious))
			if disk.Save(path, []byte("new")) == nil {
				t.Error("it was saved")
			}
			expectContents(t, precious, "key")
			if left, _ := os.ReadDir(filepath.Dir(path)); len(left) != 1 || left[0].Type().IsRegular() {
				t.Errorf("the folder has %v", left)
			}
		})
	}
}

func TestSavesAtOnceLeaveAWholeFile(t *testing.T) {
	const size = 256 << 10
	path := filepath.Join(t.TempDir(), "file")
	var writers sync.WaitGroup
	for writer := range byte(4) {
		writers.Go(func() {
			for range 10 {
				err := disk.Save(path, bytes.Repeat([]byte{writer}, size))
				got, _ := os.ReadFile(path)
				if err != nil || len(got) != size || bytes.Count(got, got[:1]) != size {
					t.Errorf("after a save, the file is torn at %d bytes: %v", len(got), err)
					return
				}
			}
		})
	}
	writers.Wait()
}
