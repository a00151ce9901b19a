package operator

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAHistoryMakesNoRestoredFolderAnEarlierReleases(t *testing.T) {
	dir, contents := t.TempDir(), sharedb.NewContents(testpool.Identity(1), testpool.Record(1))
	db := testpool.Must(sharedb.Create(testpool.Must(disk.OS(dir)), vault.PasswordOf("for tests only"), vault.Light, contents))
	testpool.Must(ImportHistory(dir, db, map[tbls.PublicKey]duty.Watermark{testpool.Secret(1).PublicKey(): {Target: 9}}))
	if isOfEarlierRelease(dir) {
		t.Error("it counts as one")
	}
}
