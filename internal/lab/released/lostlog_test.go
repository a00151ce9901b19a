package released_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// migrateAndRestoreAll gives each operator of the migrated pool a new disk, from a fresh backup.
func (r *revival) migrateAndRestoreAll() {
	r.startAll(nil)
	stop := r.startForAWhile(released.Operators...)
	time.Sleep(2 * epoch)
	r.migrate()
	stop()
	for _, name := range released.Operators {
		testpool.Must(operator.BackUp(r.Path(name), r.Path(name+".backup"), released.Password))
		r.must(os.RemoveAll(r.Path(name)))
		testpool.Must(operator.Restoration{Dir: r.Path(name), Backup: r.Path(name + ".backup"), Password: released.Password}.Restore())
	}
}

func TestAfterAMigrationAllOperatorsCanBeRestored(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.migrateAndRestoreAll()
		defer r.startForAWhile(released.Operators...)()
		r.expectEveryKeyToSign("after the restores")
	})
}

// The backups of v0.3.0 have no old log.
func TestAfterAMigrationThePoolBringsALostOldLogBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.migrateAndRestoreAll()
		for _, path := range testpool.Must(filepath.Glob(r.Path("*", operator.PoolsDir, "*.log"))) {
			r.must(os.Remove(path))
		}
		time.Sleep(epoch) // for the votes from before the stop to land
		defer r.startForAWhile(released.Operators...)()
		if votes := r.votesIn(4); votes[0] > 0 {
			r.Errorf("with no old log, a key has landed %d votes", votes[0])
		}
		testpool.Must(r.pool.Resume(r.ctx))
		r.expectEveryKeyToSign("after pool resume")
	})
}

// Erin is no founder. The guardian is offline, so its signature on the dead end has to travel in the draft.
func TestAfterAMigrationANewFolderNeedsNoFounder(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll([]string{"erin"})
		stop := r.startForAWhile(released.Operators[:4]...)
		time.Sleep(2 * epoch)
		file := r.signOffline(migration.Choices{NamesAllStops: true})
		r.must(r.pool.ApplyOpening(r.ctx, file, nil))
		time.Sleep(4 * epoch)
		stop()
		r.must(r.pool.Close())
		for _, name := range []string{"definition.json", "pool.yaml", folder.KeyFile} {
			r.must(disk.Save(r.Path("new", name), testpool.Must(os.ReadFile(r.Path("pool", name)))))
		}
		r.pool = testpool.Must(coordinator.Open(r.Path("new"), released.Password))
		r.connect()
		if r.expectDeadEnd(true); r.pool.State().Count() != len(r.Seen.Validators) {
			r.Errorf("the new folder knows %d validators", r.pool.State().Count())
		}
	})
}
