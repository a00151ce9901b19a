package folder

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// A reader takes the folder's lock if that is free, to save what it learns. A writer waits for a reader, and fails at once
// beside another writer. It tells them apart by the reader's mark: a shared lock on DefinitionFile, from before the reader
// takes the folder's lock until after it has given that up. The kernel drops both when a process dies.

// readersLock is the folder's lock with that mark.
type readersLock struct{ lock, mark io.Closer }

func (l readersLock) Close() error { return errors.Join(l.lock.Close(), l.mark.Close()) }

func (f *Folder) lockToRead() (io.Closer, error) {
	mark, err := os.Open(f.Path(DefinitionFile))
	if err != nil {
		return nil, err
	}
	_ = unix.Flock(int(mark.Fd()), unix.LOCK_SH) // with no mark, a writer fails in place of waiting
	lock, err := disk.Lock(f.dir)
	if err != nil {
		return nil, errors.Join(err, mark.Close())
	}
	return readersLock{lock, mark}, nil
}

func (f *Folder) hasReader() bool {
	mark, err := os.Open(f.Path(DefinitionFile))
	if err != nil {
		return false
	}
	defer func() { _ = mark.Close() }()
	return errors.Is(unix.Flock(int(mark.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func (f *Folder) lockToWrite(ctx context.Context) (io.Closer, error) {
	for tries := 0; ; tries++ {
		hadReader := f.hasReader()
		lock, err := disk.Lock(f.dir)
		if !errors.Is(err, disk.ErrLocked) || !hadReader && !f.hasReader() {
			return lock, err
		}
		if tries == 0 && f.access.Waiting != nil {
			f.access.Waiting()
		}
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

// OnlyReads reports whether the folder is open for a command that must change nothing in the pool.
func (f *Folder) OnlyReads() bool { return f.access.Reader || f.ReadOnly() }
