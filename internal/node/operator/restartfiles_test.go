package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func withEmptyVault(dir string, password vault.Password) *operator {
	contents := sharedb.NewContents(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), manifest.OperatorRecord{})
	return &operator{dir: dir, shareDB: testpool.Must(sharedb.Create(testpool.Must(disk.OS(dir)), password, vault.Light, contents))}
}

func TestARestartLeavesTheNextWorkerItsVaultAndItsPools(t *testing.T) {
	dir, password := t.TempDir(), vault.PasswordOf("for tests only")
	o := withEmptyVault(dir, password)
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

func TestARestartIsRefusedWhileTheDataFolderLeadsNowhere(t *testing.T) {
	o := withEmptyVault(t.TempDir(), vault.PasswordOf("for tests only"))
	if err := errors.Join(o.checkFiles(), os.Symlink(filepath.Join(o.dir, "unmounted"), filepath.Join(o.dir, DataDir))); err != nil {
		t.Fatal(err)
	}
	if err := o.checkFiles(); err == nil || !strings.Contains(err.Error(), "unmounted") {
		t.Errorf("got %v, want the missing folder named", err)
	}
}

// No node need have answered, since the record has the chain spec.
func TestARestartGoesByTheRecordsChainSpec(t *testing.T) {
	o := &operator{config: Config{Deadline: 40 * time.Second}}
	if _, err := o.checkChain(true); !errors.Is(err, ErrNoChainSpec) {
		t.Errorf("with a lost chain spec: %v", err)
	}
	if _, err := o.checkChain(false); err != nil {
		t.Errorf("with none yet: %v", err)
	}
	o.record.ConfirmedSpec = duty.ChainSpec{SlotMS: 12000}
	if _, err := o.checkChain(true); !strings.Contains(fmt.Sprint(err), "slots last only 12s") {
		t.Errorf("with a long deadline: %v", err)
	}
}

func TestAStopSavesAVaultThatWasRemoved(t *testing.T) {
	dir, password := t.TempDir(), vault.PasswordOf("for tests only")
	o := withEmptyVault(dir, password)
	o.log = o.config.OpenLog(io.Discard)
	defer o.log.Close()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	err := os.Remove(filepath.Join(dir, sharedb.File))
	o.keepVaultSound(stopped)
	if _, lost := OpenShareDB(dir, password); errors.Join(err, lost) != nil {
		t.Errorf("the vault is gone: %v", errors.Join(err, lost))
	}
	err = os.RemoveAll(dir)
	o.keepVaultSound(stopped)
	if _, gone := os.Stat(dir); err != nil || gone == nil {
		t.Errorf("a folder that was removed whole is back: %v", err)
	}
}
