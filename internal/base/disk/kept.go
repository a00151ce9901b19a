package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

var errChanged = errors.New("the file has been removed, replaced or changed by somebody else")

// Kept is OS for a folder whose owner has all of its contents in memory, and writes them anew after any failure.
// A file that is appended to fails its Sync once it has lost its name, or has another size than we gave it.
// Create makes the folder again if it is gone, but only in the folder that it was in.
func Kept(dir string) (FS, error) {
	if _, err := OS(dir); err != nil {
		return nil, err
	}
	parent, err := os.Stat(filepath.Dir(dir))
	return kept{folder(dir), parent}, err
}

type kept struct {
	folder
	parent os.FileInfo
}

func (k kept) Create(name string) (File, error) {
	above := filepath.Dir(string(k.folder))
	if now, err := os.Stat(above); err != nil || !os.SameFile(k.parent, now) {
		return nil, fmt.Errorf("%s has been moved or unmounted: put it back, or restart from its new place", above)
	}
	if _, err := OS(string(k.folder)); err != nil {
		return nil, err
	}
	return k.folder.Create(name)
}

func (k kept) Append(name string) (File, error) {
	f, err := os.OpenFile(k.path(name), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	opened, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &keptFile{f, opened, opened.Size()}, nil
}

type keptFile struct {
	*os.File
	opened os.FileInfo
	size   int64
}

func (f *keptFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	f.size += int64(n)
	return n, err
}

func (f *keptFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	named, err := os.Stat(f.Name())
	if errors.Is(err, os.ErrNotExist) || err == nil && (!os.SameFile(f.opened, named) || named.Size() != f.size) {
		return errChanged
	}
	return err
}
