package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// SyncedCopy is a folder that holds what a power cut would leave of a data folder: the synced bytes of
// each file, and the names that the files had when the data folder was last synced.
// The operator's process updates the copy at every sync, so that the copy is there after a SIGKILL.
type SyncedCopy string

func (c SyncedCopy) names() string         { return filepath.Join(string(c), "names") }
func (c SyncedCopy) file(inode int) string { return filepath.Join(string(c), strconv.Itoa(inode)) }

// Forget discards the copy, so that the data folder counts as synced as it stands. The operator must not be running.
func (c SyncedCopy) Forget() error {
	// The names go first: without them, what is left of the copy means nothing.
	if err := os.Remove(c.names()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(string(c))
}

// CutPower takes all that was not synced out of the data folder. Its operator must not be running.
func (c SyncedCopy) CutPower(dir string) error {
	text, err := os.ReadFile(c.names())
	if errors.Is(err, fs.ErrNotExist) {
		return nil // nothing was written since Forget
	} else if err != nil {
		return err
	}
	var names map[string]int
	if err := json.Unmarshal(text, &names); err != nil {
		return fmt.Errorf("%s: %w", c.names(), err)
	}
	left := Folder{}
	for name, inode := range names {
		if left[name], err = os.ReadFile(c.file(inode)); err != nil {
			return err
		}
	}
	if err := left.Write(dir); err != nil {
		return err
	}
	return c.Forget()
}

// track returns the file system under dir, with a synced copy that starts from what is there now.
func (c SyncedCopy) track(under disk.FS, dir string) (disk.FS, error) {
	present, err := ReadFolder(dir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(c.Forget(), os.MkdirAll(string(c), 0o700)); err != nil {
		return nil, err
	}
	t := &trackedFS{FS: under, syncedCopy: c, files: map[string]*inode{}}
	for name, contents := range present {
		if _, err := t.add(name, contents); err != nil {
			return nil, err
		}
	}
	return t, t.keepNames()
}

type trackedFS struct {
	disk.FS
	syncedCopy SyncedCopy

	mu       sync.Mutex
	files    map[string]*inode
	inodes   int
	unlinked []*inode // since the folder was last synced
}

// inode is a file, whatever its name, and what was done to it since it was last synced.
type inode struct {
	number    int
	truncated bool
	appended  []byte
}

func (t *trackedFS) add(name string, synced []byte) (*inode, error) {
	t.inodes++
	t.files[name] = &inode{number: t.inodes}
	return t.files[name], os.WriteFile(t.syncedCopy.file(t.inodes), synced, 0o600)
}

func (t *trackedFS) Create(name string) (disk.File, error) { return t.open(name, t.FS.Create, true) }
func (t *trackedFS) Append(name string) (disk.File, error) { return t.open(name, t.FS.Append, false) }

func (t *trackedFS) open(name string, open func(string) (disk.File, error), truncate bool) (disk.File, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	node := t.files[name]
	if node == nil {
		if node, err = t.add(name, nil); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	if truncate {
		node.truncated, node.appended = true, nil
	}
	return &trackedFile{File: file, fs: t, node: node}, nil
}

func (t *trackedFS) Rename(from, to string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.FS.Rename(from, to); err != nil {
		return err
	}
	if node := t.files[from]; node != nil {
		delete(t.files, from)
		t.unlink(to)
		t.files[to] = node
	}
	return nil
}

func (t *trackedFS) Remove(name string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.FS.Remove(name); err != nil {
		return err
	}
	t.unlink(name)
	return nil
}

func (t *trackedFS) unlink(name string) {
	if node := t.files[name]; node != nil {
		t.unlinked = append(t.unlinked, node)
		delete(t.files, name)
	}
}

func (t *trackedFS) SyncDir() error {
	if err := t.FS.SyncDir(); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.keepNames()
}

func (t *trackedFS) keepNames() error {
	names := map[string]int{}
	for name, node := range t.files {
		names[name] = node.number
	}
	text, err := json.Marshal(names)
	if err != nil {
		return err
	}
	if err := Swap(t.syncedCopy.names(), text); err != nil {
		return err
	}
	for _, node := range t.unlinked {
		err = errors.Join(err, os.Remove(t.syncedCopy.file(node.number)))
	}
	t.unlinked = nil
	return err
}

type trackedFile struct {
	disk.File
	fs   *trackedFS
	node *inode
}

func (f *trackedFile) Write(b []byte) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n, err := f.File.Write(b)
	f.node.appended = append(f.node.appended, b[:n]...)
	return n, err
}

func (f *trackedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	path, change := f.fs.syncedCopy.file(f.node.number), *f.node
	f.node.truncated, f.node.appended = false, nil
	if change.truncated {
		return Swap(path, change.appended)
	}
	kept, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = kept.Write(change.appended) // a kill in the middle leaves a torn write, as a power cut may
	return errors.Join(err, kept.Close())
}

// Swap replaces a file so that a kill leaves the old contents or the new. It syncs
// nothing, and so does not disturb the disk that is under test.
func Swap(path string, contents []byte) error {
	if err := os.WriteFile(path+".new", contents, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
