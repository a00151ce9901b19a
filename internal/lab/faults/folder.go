package faults

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// Folder is an image of the files directly in a folder, by name.
type Folder map[string][]byte

// ReadFolder takes an image of a folder, which may be in use. One that does not exist is empty.
func ReadFolder(dir string) (Folder, error) {
	for {
		entries, err := os.ReadDir(dir)
		if errors.Is(err, fs.ErrNotExist) {
			return Folder{}, nil
		}
		image := Folder{}
		for _, entry := range entries {
			if err == nil && entry.Type().IsRegular() {
				image[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
			}
		}
		if !errors.Is(err, fs.ErrNotExist) { // else a file was renamed under us: look again
			return image, err
		}
	}
}

// Write makes dir hold these files and nothing else, synced.
func (f Folder) Write(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	folder, err := disk.OS(dir)
	if err != nil {
		return err
	}
	for name, contents := range f {
		if err := disk.Replace(folder, name, contents); err != nil {
			return err
		}
	}
	return nil
}

// Corrupt changes between one and eight bytes of each file.
func (f Folder) Corrupt(random *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		contents, changed := f[name], map[int]bool{}
		for range min(1+random.IntN(8), len(contents)) {
			if at := random.IntN(len(contents)); !changed[at] {
				contents[at] ^= byte(1 + random.IntN(255))
				changed[at] = true
			}
		}
	}
}
