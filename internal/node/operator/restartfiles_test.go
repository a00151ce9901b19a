package operator

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestARestartLeavesTheNextWorkerItsVaultAndItsPools(t *testing.T) {
	dir, password := t.TempDir(), vault.PasswordOf("for tests only")
	contents := sharedb.NewContents(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), manifest.OperatorRecord{})
	o := &operator{dir: dir, shareDB: testpool.Must(sharedb.Create(testpool.Must(disk.OS(dir)), password, vault.Light, contents))}
	keys, pools := filepath.Join(dir, sharedb.File), filepath.Join(dir, PoolsDir)
	expect := func(harm error, want string) {
		t.Helper()
		if got := fmt.Sprint(errors.Join(harm, o.checkFiles())); !strings.Contains(got, want) {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	expect(errors.Join(os.Mkdir(filepath.Join(dir, DataDir), 0o700), os.Mkdir(pools, 0o700), os.Truncate(keys, 2048)), "<nil>")
	if _, err := OpenShareDB(dir, password); err != nil {
		t.Errorf("the vault is not mended: %v", err)
	}
	expect(os.WriteFile(keys, testpool.Must(o.shareDB.Copy(nil)), 0o600), "not the file that the operator has saved")
	expect(os.WriteFile(filepath.Join(pools, "cut.json"), []byte("{"), 0o600), "would not serve each pool")
}
