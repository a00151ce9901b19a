package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
)

var errReadOnly = errors.New("the folder was opened only to be read")

// ReadOnly is OS for a caller that must change nothing. A missing folder is not made, and seems empty.
func ReadOnly(dir string) (FS, error) {
	if _, err := stat(dir); !errors.Is(err, os.ErrNotExist) {
		if _, err := OS(dir); err != nil {
			return nil, err
		}
	}
	return readOnly{folder(dir)}, nil
}

type readOnly struct{ folder folder }

func (r readOnly) ReadFile(name string) ([]byte, error) { return r.folder.ReadFile(name) }
func (r readOnly) Open(name string) (Readable, error)   { return r.folder.Open(name) }
func (r readOnly) Exposed(name string) bool             { return r.folder.Exposed(name) }

func (readOnly) Create(string) (File, error)   { return nil, errReadOnly }
func (readOnly) Append(string) (File, error)   { return nil, errReadOnly }
func (readOnly) Edit(string) (Editable, error) { return nil, errReadOnly }
func (readOnly) Rename(string, string) error   { return errReadOnly }
func (readOnly) Remove(string) error           { return errReadOnly }
func (readOnly) SyncDir() error                { return errReadOnly }

// AlreadyRead is ReadOnly for the folder of a file whose contents are at hand. A pipe gives them only once.
func AlreadyRead(path string, contents []byte) FS {
	return alreadyRead{readOnly{folder(filepath.Dir(path))}, filepath.Base(path), contents}
}

type alreadyRead struct {
	readOnly
	name     string
	contents []byte
}

func (a alreadyRead) ReadFile(name string) ([]byte, error) {
	if name != a.name {
		return a.readOnly.ReadFile(name)
	}
	return bytes.Clone(a.contents), nil
}

func (a alreadyRead) Open(name string) (Readable, error) {
	if name != a.name {
		return a.readOnly.Open(name)
	}
	return ReadableOf(a.contents), nil
}
