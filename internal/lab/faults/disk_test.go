package faults

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const hourMS = 3600_000

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// during returns a timetable whose faults are in force now.
func during(faults ...scenario.Fault) *Timetable {
	t := &Timetable{Operator: 1, SlotMS: 1000, Network: scenario.Default().Network}
	for _, f := range faults {
		f.ToMS = hourMS
		t.Faults = append(t.Faults, f)
	}
	t.Start(time.Now())
	return t
}

func (t *Timetable) over() { t.Start(time.Now().Add(-2 * time.Hour)) }

func write(file disk.File, text string) disk.File {
	ok(io.WriteString(file, text))
	return file
}

func TestPowerCutLeavesOnlyWhatWasSynced(t *testing.T) {
	tier.RealTime(t)
	old := Folder{"a": []byte("old")}
	for name, c := range map[string]struct {
		do   func(fs disk.FS) error
		left Folder
	}{
		"unsynced append": {func(fs disk.FS) error { return write(ok(fs.Append("a")), "+").Close() }, old},
		"synced append, then more": {func(fs disk.FS) error {
			file := write(ok(fs.Append("a")), "1")
			return errors.Join(file.Sync(), write(file, "2").Sync(), write(file, "3").Close())
		}, Folder{"a": []byte("old12")}},
		"unsynced overwrite":   {func(fs disk.FS) error { return write(ok(fs.Create("a")), "new").Close() }, old},
		"synced overwrite":     {func(fs disk.FS) error { return write(ok(fs.Create("a")), "new").Sync() }, Folder{"a": []byte("new")}},
		"file but not folder":  {func(fs disk.FS) error { return write(ok(fs.Create("b")), "new").Sync() }, old},
		"unsynced removal":     {func(fs disk.FS) error { return fs.Remove("a") }, old},
		"synced removal":       {func(fs disk.FS) error { return errors.Join(fs.Remove("a"), fs.SyncDir()) }, Folder{}},
		"replacement, in full": {func(fs disk.FS) error { return disk.Replace(fs, "a", []byte("new")) }, Folder{"a": []byte("new")}},
		"unsynced rename": {func(fs disk.FS) error {
			return errors.Join(write(ok(fs.Create("b")), "new").Sync(), fs.Rename("b", "a"))
		}, old},
		"folder but not file": {func(fs disk.FS) error {
			return errors.Join(write(ok(fs.Create("b")), "new").Close(), fs.Rename("b", "a"), fs.SyncDir())
		}, Folder{"a": {}}},
	} {
		t.Run(name, func(t *testing.T) {
			dir, syncedCopy := filepath.Join(t.TempDir(), "data"), SyncedCopy(filepath.Join(t.TempDir(), "synced"))
			must(t, old.Write(dir))
			fs := ok(during(scenario.Fault{Do: scenario.Kill, Details: scenario.Details{Disk: scenario.DiskPowerLoss}}).FS(ok(disk.OS(dir)), dir, syncedCopy))
			must(t, c.do(fs), syncedCopy.CutPower(dir), syncedCopy.CutPower(dir))
			if left := ok(ReadFolder(dir)); !reflect.DeepEqual(left, c.left) {
				t.Errorf("left %q, want %q", left, c.left)
			}
		})
	}
}

func TestNoDiskFaultMeansTheRealFileSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		if fs := ok(during(scenario.Fault{Do: scenario.Slow}).FS(ok(disk.OS(dir)), dir, "unused")); !reflect.DeepEqual(fs, ok(disk.OS(dir))) {
			t.Errorf("got a %T", fs)
		}
	})
}

func TestFullDiskFailsWritesWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timetable := during(scenario.Fault{Do: scenario.FullDisk})
		dir := t.TempDir()
		must(t, Folder{"a": nil}.Write(dir))
		fs := ok(timetable.FS(ok(disk.OS(dir)), dir, ""))
		_, errWrite := ok(fs.Append("a")).Write([]byte("text"))
		_, errCreate := fs.Create("b")
		if !errors.Is(errWrite, syscall.ENOSPC) || !errors.Is(errCreate, syscall.ENOSPC) {
			t.Errorf("write: %v; create: %v", errWrite, errCreate)
		}
		timetable.over()
		must(t, disk.Replace(fs, "b", []byte("text")))
	})
}

func TestOverlappingSlowDisksAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := scenario.Fault{Do: scenario.SlowDisk, Details: scenario.Details{DelayMS: 30}}
		dir := t.TempDir()
		fs := ok(during(slow, slow).FS(ok(disk.OS(dir)), dir, ""))
		began := time.Now()
		must(t, ok(fs.Create("a")).Sync(), fs.SyncDir())
		if took := time.Since(began); took < 120*time.Millisecond {
			t.Errorf("two syncs took %v", took)
		}
	})
}

func TestDelayEndsASlotAfterItsEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timetable := during(scenario.Fault{Do: scenario.Slow, Details: scenario.Details{DelayMS: 5 * hourMS}})
		if delay := timetable.Delay(scenario.Slow); delay > time.Hour+time.Second || delay < 50*time.Minute {
			t.Errorf("delay is %v", delay)
		}
	})
}

func TestClockIsOffOnlyDuringItsEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timetable := during(scenario.Fault{Do: scenario.Clock, Details: scenario.Details{OffsetMS: -hourMS}})
		if behind := time.Since(timetable.Now()); behind.Round(time.Hour) != time.Hour {
			t.Errorf("during: %v behind", behind)
		}
		timetable.over()
		if behind := time.Since(timetable.Now()); behind.Round(time.Hour) != 0 {
			t.Errorf("after: %v behind", behind)
		}
	})
}

func TestCorruptAlwaysChangesAFile(t *testing.T) {
	for seed := range uint64(2000) {
		folder := Folder{"empty": nil, "a": []byte("ab")}
		if folder.Corrupt(rand.New(rand.NewPCG(seed, 0))); bytes.Equal(folder["a"], []byte("ab")) {
			t.Fatalf("seed %d changed nothing", seed)
		}
	}
}

func TestTallyIsSharedAndNeedsNoClosing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lies")
	before := ok(ReadTally(path))
	ok(OpenTally(path)).Add(2)
	ok(OpenTally(path)).Add(3)
	if after := ok(ReadTally(path)); before != 0 || after != 5 {
		t.Errorf("counted %d, then %d", before, after)
	}
}
