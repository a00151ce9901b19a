// Package disk is the seam between an operator and its file system: one flat folder,
// with only the operations whose durability the slashing store and the vaults reason about.
package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// FS is one folder. A missing file gives an error that is fs.ErrNotExist.
// A file's contents are durable after its Sync, and its name after SyncDir.
type FS interface {
	ReadFile(name string) ([]byte, error)
	// Open is for a regular file that is too large for ReadFile.
	Open(name string) (Readable, error)
	// Exposed reports whether users other than its owner may read or write a file.
	Exposed(name string) bool
	// Create makes an empty file that only its owner can read. It takes the place of whatever had that name.
	// Another process that creates the same name waits until the file is closed.
	Create(name string) (File, error)
	// Append opens an existing file for writing at its end.
	Append(name string) (File, error)
	// Edit opens an existing file to be changed in place. It follows no link.
	Edit(name string) (Editable, error)
	// Rename is atomic, and replaces any file of that name. It refuses what CheckReplaceable does.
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
	return ReplaceIf(fs, name, data, func() error { return nil })
}

// ReplaceIf is Replace, unless check fails. No other Replace of that file comes between the check and the change.
func ReplaceIf(fs FS, name string, data []byte, check func() error) error {
	return replaceWith(fs, name, func() ([]byte, error) { return data, check() })
}

func replaceWith(fs FS, name string, contents func() ([]byte, error)) error {
	return replaceBy(fs, name, func(f File) error {
		data, err := contents()
		if err != nil {
			return err
		}
		return WriteSynced(f, data)
	})
}

// replaceBy takes a function that writes the new file, and syncs it.
func replaceBy(fs FS, name string, fill func(File) error) error {
	temp := temporary(name)
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if err = fill(f); err == nil {
		err = fs.Rename(temp, name)
	}
	if err != nil {
		_ = fs.Remove(temp) // only to free the space
		return errors.Join(err, f.Close())
	}
	if err := f.Close(); err != nil { // only now may another writer have that name
		return err
	}
	return fs.SyncDir()
}

// temporary is one name for all writers. So a crash leaves at most one stale copy, and the next Replace removes it.
func temporary(name string) string { return name + ".tmp" }

// RemoveStaleCopy durably removes what a crash in a Replace has left. Only the file's one writer may call it.
func RemoveStaleCopy(fs FS, name string) error {
	if err := fs.Remove(temporary(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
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
	return Update(path, func() ([]byte, error) { return data, nil })
}

// Update is Save for contents that depend on the file's old ones. No other Replace of that file comes between the call
// of contents and the change.
func Update(path string, contents func() ([]byte, error)) error {
	fs, err := OS(filepath.Dir(path))
	if err != nil {
		return err
	}
	return replaceWith(fs, filepath.Base(path), contents)
}
