package disk

import (
	"errors"
	"os"
)

var errReadOnly = errors.New("the folder was opened only to be read")

// ReadOnly is OS for a caller that must change nothing. A missing folder is not made, and seems empty.
func ReadOnly(dir string) (FS, error) {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		if _, err := OS(dir); err != nil {
			return nil, err
		}
	}
	return readOnly{folder(dir)}, nil
}

type readOnly struct{ folder folder }

func (r readOnly) ReadFile(name string) ([]byte, error) { return r.folder.ReadFile(name) }
func (r readOnly) Exposed(name string) bool             { return r.folder.Exposed(name) }

func (readOnly) Create(string) (File, error)   { return nil, errReadOnly }
func (readOnly) Append(string) (File, error)   { return nil, errReadOnly }
func (readOnly) Edit(string) (Editable, error) { return nil, errReadOnly }
func (readOnly) Rename(string, string) error   { return errReadOnly }
func (readOnly) Remove(string) error           { return errReadOnly }
func (readOnly) SyncDir() error                { return errReadOnly }
