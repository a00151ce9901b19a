package logkeeper

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAPoolIsServedWhileItsDefinitionIsInTheFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(folderOf(t, definition))
		reader := manifest.KeyOf(manifest.ReaderKey(poolID))
		if k.Access(poolID, reader) != Reader || k.Admits(manifest.KeyOf(testpool.GuardianKey)) {
			t.Error("the reader key is refused, or a stranger is admitted")
		}
		other := testpool.Definition(4)
		must(t, os.WriteFile(filepath.Join(k.Folder, poolID.String()+".json"), other.Text(), 0o600))
		time.Sleep(2 * scanLife)
		if k.Admits(reader) || k.Final(poolID) != nil || k.Final(other.ID()) == nil {
			t.Error("the overwritten definition is still served, or the new one is not")
		}
	})
}

func TestDefinitionsAreReadAgainOnlyWhenTheFolderChangesOrTheScanIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(t.TempDir())
		save := func(operators cluster.OperatorID, folderTime int64) manifest.Digest {
			saved := testpool.Definition(operators)
			must(t, os.WriteFile(filepath.Join(k.Folder, "pool.json"), saved.Text(), 0o600))
			must(t, os.Chtimes(k.Folder, time.Time{}, time.Unix(folderTime, 0)))
			return saved.ID()
		}
		expect := func(when string, pool manifest.Digest, want bool) {
			if served := k.pools()[pool] != nil; served != want {
				t.Errorf("%s: the pool is served: %v", when, served)
			}
		}
		expect("at first", save(4, 1), true)
		expect("after a change", save(5, 2), true)
		last := save(6, 2)
		expect("with no sign of a change", last, false)
		time.Sleep(2 * scanLife)
		expect("a while later", last, true)
	})
}
