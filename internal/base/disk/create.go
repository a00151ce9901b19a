package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// writerWait is how long Create waits for another process that is writing the same file.
const writerWait = 30 * time.Second

var errTaken = errors.New("another process is writing it: try again when that has ended")

// Create never writes to what it finds: others may be able to write in the folder, and to plant a link or a file there.
// The new file is locked while it is open, so that nobody takes it for the leavings of a crash.
func (d folder) Create(name string) (File, error) {
	path := d.path(name)
	if err := CheckInPlace(path); err != nil {
		return nil, err
	}
	for end := time.Now().Add(writerWait); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		f, err := createLocked(path)
		if errors.Is(err, os.ErrExist) {
			if err = removeAbandoned(path); err == nil {
				f, err = createLocked(path)
			}
		}
		if err == nil {
			return f, nil
		}
		if !errors.Is(err, errTaken) && !errors.Is(err, os.ErrExist) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s: %w", path, errTaken)
}

func createLocked(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := claim(f); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// removeAbandoned frees a name, unless a live writer has it.
func removeAbandoned(path string) error {
	info, err := os.Lstat(path)
	if err == nil && info.Mode().IsRegular() {
		// Only to lock it, for which NFS wants the right to write. What we may not open is no file of ours.
		var f *os.File
		if f, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); err == nil {
			defer f.Close() //nolint:errcheck // nothing was written
			err = claim(f)
		}
	}
	if err == nil || errors.Is(err, os.ErrPermission) {
		err = os.Remove(path)
	}
	if errors.Is(err, os.ErrExist) { // which Create would take for another writer
		return fmt.Errorf("%s is a folder that is not empty, and a save needs its name: move it away", path)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// claim locks a file, and checks that it still has the name by which it was opened.
// On a file system that has no locks, writers are not kept apart.
func claim(f *os.File) error {
	if errors.Is(tryLock(f, syscall.LOCK_EX), ErrLocked) {
		return errTaken
	}
	opened, err := f.Stat()
	if err != nil {
		return err
	}
	named, err := os.Lstat(f.Name())
	if errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(opened, named) {
		return errTaken
	}
	return err
}
