package released_test

import (
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// A backup by these releases is the vault, byte for byte.
func TestEachReleasesBackupRestores(t *testing.T) {
	tier.Slow(t)
	for _, commit := range released.Commits {
		r := &revival{T: t, Fixture: released.Unpack(t, commit)}
		dir := t.TempDir()
		node := operator.Override{Setting: operator.Setting{Key: "beacon", Form: operator.URLList}, Values: r.config("alice").Beacon}
		_, err := operator.Restoration{
			Dir: dir, Backup: r.Path("alice", sharedb.File), Password: released.Password, Overrides: []operator.Override{node},
		}.Restore()
		r.must(err)
		db, err := operator.OpenShareDB(dir, released.Password)
		r.must(err)
		config, err := operator.LoadConfig(filepath.Join(dir, operator.ConfigFile))
		r.must(err)
		record, err := operator.LoadRecord(dir)
		r.must(err)
		if count := db.Contents().Count().Validators; count != 5 || record.Name != "alice" || config.Listen != r.config("alice").Listen {
			t.Errorf("%s: %s has %d validators, and listens on %s", commit, record.Name, count, config.Listen)
		}
	}
}
