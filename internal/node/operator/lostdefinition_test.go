package operator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestARestartIsRefusedOnceTheDefinitionOfOurSharesPoolIsGone(t *testing.T) {
	dir, definition := t.TempDir(), oldlog.Definition(4)
	key := oldlog.New(definition).Create(testpool.ValidatorID(1), testpool.Secret(1), testpool.IDs(1, 4))
	contents, pools := sharedb.NewContents(testpool.Identity(1), testpool.Record(1)), filepath.Join(dir, PoolsDir)
	contents.AddPeers(testpool.Record(2), testpool.Record(3), testpool.Record(4))
	contents.Validators.Set(key.PublicKey, sharedb.ValidatorShares{
		Generations: []sharedb.CertifiedShare{{Certificate: *key, Share: testpool.Secret(9)}},
	})
	o := &operator{
		dir: dir, logs: logkeeper.New(logkeeper.Config{Folder: pools, Self: contents.Record}),
		shareDB: testpool.Must(sharedb.Create(testpool.Must(disk.OS(dir)), vault.PasswordOf("for tests only"), vault.Light, contents)),
	}
	if err := o.checkFiles(); err != nil {
		t.Errorf("a worker that has never had the definition loses nothing, but gets %v", err)
	}
	err := errors.Join(os.Mkdir(pools, 0o700), os.WriteFile(filepath.Join(pools, "pool.json"), definition.Text(), 0o600), o.checkFiles())
	if err != nil || len(o.logs.Pools()) != 1 {
		t.Fatalf("with the definition, it serves %v: %v", o.logs.Pools(), err)
	}
	if err := errors.Join(os.RemoveAll(pools), o.checkFiles()); err == nil || !strings.Contains(err.Error(), "definition is gone") {
		t.Errorf("got %v, want a refusal", err)
	}
}
