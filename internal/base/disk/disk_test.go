package disk_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheRealAndTheSimulatedFolderAgree(t *testing.T) {
	onDisk, err := disk.OS(filepath.Join(t.TempDir(), "a", "b"))
	must(t, err)
	for _, fs := range []disk.FS{onDisk, memdisk.New()} {
		write := func(open func(string) (disk.File, error), text string) {
			f, err := open("a")
			must(t, err)
			must(t, errors.Join(disk.WriteSynced(f, []byte(text)), f.Close()))
		}
		write(fs.Create, "a long first text")
		write(fs.Create, "one")
		write(fs.Append, " two")
		must(t, disk.Replace(fs, "b", []byte("other")))
		must(t, fs.Rename("a", "b"))
		if got, err := fs.ReadFile("b"); string(got) != "one two" {
			t.Errorf("%T: read %q, %v", fs, got, err)
		}
		must(t, fs.Remove("b"))
		_, errRead := fs.ReadFile("a")
		_, errAppend := fs.Append("b")
		for i, err := range []error{errRead, errAppend, fs.Rename("b", "c"), fs.Remove("b.tmp")} {
			if !errors.Is(err, os.ErrNotExist) {
				t.Errorf("%T: operation %d on a missing file gave %v", fs, i, err)
			}
		}
	}
}

func TestSaveIsPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "secret")
	must(t, disk.Save(path, nil))
	for name, want := range map[string]os.FileMode{path: 0o600, filepath.Dir(path): 0o700} {
		info, err := os.Stat(name)
		must(t, err)
		if info.Mode().Perm() != want {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
	}
	if _, err := disk.OS(path); err == nil {
		t.Error("a file passed as a folder")
	}
}

func TestReplaceIsAtomicAndDurable(t *testing.T) {
	for failAt, failed := 1, true; failed; failAt++ {
		fs := memdisk.New()
		must(t, disk.Replace(fs, "f", []byte("old")))
		ops := 0
		fs.SetHook(func(memdisk.Op) error {
			if ops++; ops == failAt {
				return memdisk.ShortWrite(1)
			}
			return nil
		})
		failed = disk.Replace(fs, "f", []byte("new")) != nil
		if failed != (ops >= failAt) {
			t.Errorf("operation %d of %d was to fail, and Replace failed: %v", failAt, ops, failed)
		}
		for seed := range uint64(50) {
			after := fs.Clone()
			after.PowerCut(rand.New(rand.NewPCG(seed, 0)))
			if got, _ := after.ReadFile("f"); string(got) != "new" && (!failed || string(got) != "old") {
				t.Fatalf("failure at operation %d, seed %d: the file holds %q", failAt, seed, got)
			}
		}
	}
}

func TestLockAdmitsOneHolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "run")
	for range 2 {
		held, err := disk.Lock(dir)
		must(t, err)
		if _, err := disk.Lock(dir); !errors.Is(err, disk.ErrLocked) {
			t.Fatalf("a second lock gave %v", err)
		}
		must(t, held.Close())
	}
}
