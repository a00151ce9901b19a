package disk

import (
	"errors"
	"os"
)

var errRemoved = errors.New("the file has been removed or replaced")

// Kept is OS for a folder whose owner has all of its contents in memory, and writes them anew after any failure.
// A file that is appended to fails its Sync once it has lost its name, and Create makes the folder again if it is gone.
func Kept(dir string) (FS, error) {
	_, err := OS(dir)
	return kept{folder(dir)}, err
}

type kept struct{ folder }

func (k kept) Create(name string) (File, error) {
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
	return namedFile{f}, nil
}

type namedFile struct{ *os.File }

func (f namedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	opened, err := f.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(f.Name())
	if errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(opened, named) {
		return errRemoved
	}
	return err
}
