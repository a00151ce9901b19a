package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// folder is a folder of the real file system.
type folder string

// OS returns a folder of the real file system. If there is none it makes one, durably, for its owner alone.
func OS(dir string) (FS, error) {
	info, err := stat(dir)
	parent := filepath.Dir(filepath.Clean(dir))
	switch {
	case err == nil && info.IsDir():
		return folder(dir), nil
	case err == nil:
		return nil, fmt.Errorf("%s is a file, where a folder is needed", dir)
	case !errors.Is(err, os.ErrNotExist) || parent == dir:
		return nil, err
	}
	if err := CheckInPlace(dir); err != nil {
		return nil, err
	}
	above, err := OS(parent)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := above.SyncDir(); err != nil {
		return nil, err
	}
	return folder(dir), nil
}

// stat is os.Stat, but a link that leads nowhere does not count as a free name.
func stat(dir string) (os.FileInfo, error) {
	info, err := os.Stat(dir)
	if errors.Is(err, os.ErrNotExist) {
		if target, notLink := os.Readlink(filepath.Clean(dir)); notLink == nil {
			return nil, fmt.Errorf("%s is a link to %s, which is missing: see that its disk is mounted", dir, target)
		}
	}
	return info, err
}

func (d folder) path(name string) string { return filepath.Join(string(d), name) }

func (d folder) ReadFile(name string) ([]byte, error) { return os.ReadFile(d.path(name)) }

func (d folder) Exposed(name string) bool { return Exposed(d.path(name)) }

// Exposed reports whether users other than its owner may read or write the regular file at a path.
func Exposed(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o066 != 0
}

func (d folder) Append(name string) (File, error) {
	f, err := os.OpenFile(d.path(name), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d folder) Rename(from, to string) error {
	if err := CheckReplaceable(d.path(to)); err != nil {
		return err
	}
	return os.Rename(d.path(from), d.path(to))
}

// CheckReplaceable fails unless a path is free, or names a regular file itself. A save would replace a symbolic link,
// and leave the real file stale. Nor may it follow the link, with which a stranger could choose what we overwrite.
func CheckReplaceable(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode()&os.ModeSymlink != 0:
		return fmt.Errorf("%s is a symbolic link, which is neither followed nor replaced: "+
			"use the file itself, or link to its folder", path)
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is no regular file, and is not replaced", path)
	}
	return nil
}

func (d folder) Remove(name string) error { return os.Remove(d.path(name)) }

func (d folder) SyncDir() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

const lockName = "lock"

// ErrLocked says that another process holds a folder's lock.
var ErrLocked = errors.New("another process is using this folder: stop it first")

// Lock claims a folder, making it if need be, until the result is closed or the process ends.
// The caller must keep the result: the garbage collector would close it.
func Lock(dir string) (io.Closer, error) {
	f, err := LockFile(dir)
	if err != nil {
		return nil, err
	}
	return heldLock{f}, nil
}

// LockFile is Lock for a claim that children may inherit. It lasts until each of them has closed the file, or ended.
func LockFile(dir string) (*os.File, error) {
	if _, err := OS(dir); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return hold(f)
}

// LockItself is Lock by the folder's own inode, so that no removal of a file ends the claim. The two do not exclude each other.
// Until the result is closed, this process makes files under that path only in that folder: see CheckInPlace.
func LockItself(dir string) (io.Closer, error) {
	f, err := os.Open(itself(dir))
	if err == nil {
		f, err = hold(f)
	}
	if err != nil {
		return nil, err
	}
	return claimFolder(dir, f)
}

// hold locks a file, or closes it.
func hold(f *os.File) (*os.File, error) {
	err := tryLock(f, syscall.LOCK_EX)
	if errors.Is(err, ErrLocked) {
		time.Sleep(50 * time.Millisecond) // CheckLock holds the lock for an instant
		err = tryLock(f, syscall.LOCK_EX)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// IsLockOf reports whether a result of LockFile is still the file that others would lock.
func IsLockOf(dir string, lock *os.File) bool {
	held, heldErr := lock.Stat()
	named, namedErr := os.Stat(filepath.Join(dir, lockName))
	return heldErr == nil && namedErr == nil && os.SameFile(held, named)
}

type heldLock struct{ *os.File }

// Close unlocks first. A child process that is being started has a copy of the file, which would keep the lock.
func (l heldLock) Close() error { return errors.Join(tryLock(l.File, syscall.LOCK_UN), l.File.Close()) }

// CheckLock returns the error that Lock would, and makes nothing.
func CheckLock(dir string) error {
	if _, err := ReadOnly(dir); err != nil {
		return err
	}
	return checkLock(filepath.Join(dir, lockName), os.O_RDWR)
}

// CheckLockItself is CheckLock for LockItself.
func CheckLockItself(dir string) error { return checkLock(itself(dir), os.O_RDONLY) }

// itself names a folder as one of its own files.
func itself(dir string) string { return filepath.Clean(dir) + "/." }

func checkLock(path string, flag int) error {
	f, err := os.OpenFile(path, flag, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(tryLock(f, syscall.LOCK_SH), f.Close())
}

func tryLock(f *os.File, how int) error {
	err := syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return fmt.Errorf("locking %s: %w", filepath.Dir(f.Name()), err)
	}
	return nil
}
