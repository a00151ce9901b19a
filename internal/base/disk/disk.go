// Package disk is the seam between an operator and its file system: one flat folder,
// with only the operations whose durability the slashing store reasons about.
package disk

import (
	"errors"
	"io"
	"path/filepath"
)

// FS is one folder. A missing file gives an error that is fs.ErrNotExist.
// A file's contents are durable after its Sync, and its name after SyncDir.
type FS interface {
	ReadFile(name string) ([]byte, error)
	// Exposed reports whether users other than its owner may read or write a file.
	Exposed(name string) bool
	// Create makes a file that only its owner can read, or empties the one that is there.
	Create(name string) (File, error)
	// Append opens an existing file for writing at its end.
	Append(name string) (File, error)
	// Rename is atomic, and replaces any file of that name.
	Rename(from, to string) error
	Remove(name string) error
	SyncDir() error
}

// File is open for writing. After a failed Sync, what was written may be lost even if a later Sync succeeds.
type File interface {
	io.Writer
	Sync() error
	Close() error
}

// Replace gives a file new contents, durably. Whatever fails or crashes, the file is wholly old or wholly new.
func Replace(fs FS, name string, data []byte) error {
	temp := name + ".tmp"
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if err = errors.Join(WriteSynced(f, data), f.Close()); err == nil {
		err = fs.Rename(temp, name)
	}
	if err != nil {
		_ = fs.Remove(temp) // only to free the space: the next Replace overwrites it
		return err
	}
	return fs.SyncDir()
}

// WriteSynced makes one write and one fsync.
func WriteSynced(f File, data []byte) error {
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.Sync()
}

// Save is Replace for a path of the real file system, whose folder it makes if need be.
func Save(path string, data []byte) error {
	fs, err := OS(filepath.Dir(path))
	if err != nil {
		return err
	}
	return Replace(fs, filepath.Base(path), data)
}
