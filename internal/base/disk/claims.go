package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// claims has the open folder of each path that this process holds by LockItself.
var claims sync.Map

type heldFolder struct {
	heldLock
	path string
}

func claimFolder(dir string, f *os.File) (heldFolder, error) {
	path, err := filepath.Abs(dir)
	if err == nil {
		claims.Store(path, f)
	}
	return heldFolder{heldLock{f}, path}, err
}

func (h heldFolder) Close() error {
	claims.CompareAndDelete(h.path, h.File)
	return h.heldLock.Close()
}

// CheckInPlace fails if a path lies in a folder that this process has claimed, and that has been moved or unmounted.
// What we wrote there would lie under the volume once that is back, where nothing would erase it.
// This package makes no file or folder without it. A folder that was deleted may be made anew.
func CheckInPlace(path string) error {
	dir, err := filepath.Abs(path)
	for last := ""; err == nil && dir != last; last, dir = dir, filepath.Dir(dir) {
		if f, isClaimed := claims.Load(dir); isClaimed && isElsewhere(f.(*os.File), dir) {
			return fmt.Errorf("%s has been moved or unmounted: put it back, or restart from its new place", dir)
		}
	}
	return err
}

func isElsewhere(f *os.File, dir string) bool {
	held, err := f.Stat()
	if err == nil && held.Sys().(*syscall.Stat_t).Nlink == 0 {
		return false
	}
	named, namedErr := os.Stat(dir)
	return err != nil || namedErr != nil || !os.SameFile(held, named)
}
