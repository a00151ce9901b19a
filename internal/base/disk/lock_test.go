package disk

import (
	"syscall"
	"testing"
)

// A child process has a copy of each of our files from its fork until its exec.
func TestALockEndsThoughAChildHasACopyOfItsFile(t *testing.T) {
	dir := t.TempDir()
	lock, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	copied, err := syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Close(copied) }()
	if err := lock.Close(); err != nil {
		t.Fatal(err)
	}
	if err := CheckLock(dir); err != nil {
		t.Error(err)
	}
}
