package logkeeper

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func (k *Keeper) entriesPath() string {
	return filepath.Join(k.Folder, fmt.Sprintf("%x.log", poolID[:]))
}

func TestALogThatIsPutBackUnderARunningOperatorIsFetchedAgain(t *testing.T) {
	for name, putBack := range map[string]func(path string, backup []byte) error{
		"a backup": func(path string, backup []byte) error { return os.WriteFile(path, backup, 0o600) },
		"emptied":  func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"removed":  func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newMesh(t, 1, 2)
				ours, theirs := m.keepers[1], m.keepers[2]
				ours.grow(t, 1)
				backup := testpool.Must(os.ReadFile(ours.entriesPath()))
				ours.grow(t, 1)
				theirs.grow(t, 3)
				must(t, putBack(ours.entriesPath(), backup))
				third := theirs.pools()[poolID].log.Entries()[2:]
				if ours.with(poolID, func(log *poollog.Log) error { return log.Offer(third) }) == nil {
					t.Error("it has confirmed an entry behind a gap")
				}
				if !ours.HasGoneBack(ours.State(poolID)) {
					t.Error("it does not know that it has lost an entry")
				}
				m.run()
				time.Sleep(10 * time.Second)
				synctest.Wait()
				if stored := newKeeper(ours.Folder, 1, nil).State(poolID); stored == nil || stored.Height != 3 || ours.HasGoneBack(stored) {
					t.Error("its disk lacks the whole log")
				}
			})
		})
	}
}

// Earlier builds have left such files.
func TestALogWithAGapIsKeptUpToTheGap(t *testing.T) {
	k := newKeeper(newFolder(t), 1, nil)
	k.grow(t, 3)
	ends, whole := k.pools()[poolID].log.Storage().(*files).ends, testpool.Must(os.ReadFile(k.entriesPath()))
	must(t, os.WriteFile(k.entriesPath(), slices.Concat(whole[:ends[1]], whole[ends[2]:]), 0o600))

	k = newKeeper(k.Folder, 1, nil)
	if k.State(poolID) == nil || k.State(poolID).Height != 1 || StoredStates(k.Folder)[poolID].Height != 1 {
		t.Fatal("the first entry is not all that is left")
	}
	k.grow(t, 2)
	if got := newKeeper(k.Folder, 1, nil).State(poolID).Height; got != 3 {
		t.Errorf("%d entries after two more", got)
	}
}
