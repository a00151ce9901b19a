package faults

import (
	"slices"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// FS adds the operator's disk faults to its data folder, whose path is dir. With no such fault, FS returns the folder.
// The synced copy, if one is given, is kept up only when a power cut is planned.
func (t *Timetable) FS(folder disk.FS, dir string, syncedCopy SyncedCopy) (_ disk.FS, err error) {
	cut := slices.ContainsFunc(t.Faults, func(f scenario.Fault) bool { return f.Disk == scenario.DiskPowerLoss })
	if cut && syncedCopy != "" {
		folder, err = syncedCopy.track(folder, dir)
	}
	if err == nil && t.has(scenario.SlowDisk, scenario.FullDisk) {
		folder = faultyFS{folder, t}
	}
	return folder, err
}

type faultyFS struct {
	disk.FS
	timetable *Timetable
}

func (f faultyFS) full() bool { return len(f.timetable.Active(scenario.FullDisk)) > 0 }

// stall comes before the real fsync, so that nothing is durable while the operator waits.
func (f faultyFS) stall() { time.Sleep(f.timetable.Delay(scenario.SlowDisk)) }

func (f faultyFS) Create(name string) (disk.File, error) {
	if f.full() {
		return nil, syscall.ENOSPC
	}
	return f.wrap(f.FS.Create(name))
}

func (f faultyFS) Append(name string) (disk.File, error) { return f.wrap(f.FS.Append(name)) }

func (f faultyFS) wrap(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return faultyFile{file, f}, nil
}

func (f faultyFS) SyncDir() error {
	f.stall()
	return f.FS.SyncDir()
}

type faultyFile struct {
	disk.File
	fs faultyFS
}

// Write on a full disk gets part of the way, as a real one does.
func (f faultyFile) Write(b []byte) (int, error) {
	if f.fs.full() {
		n, _ := f.File.Write(b[:len(b)/2])
		return n, syscall.ENOSPC
	}
	return f.File.Write(b)
}

func (f faultyFile) Sync() error {
	f.fs.stall()
	return f.File.Sync()
}
