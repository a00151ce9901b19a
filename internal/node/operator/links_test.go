package operator_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// startWithLink starts an operator in whose folder one name is a link, and stops it once it runs.
func startWithLink(t *testing.T, name, target string) error {
	dir := t.TempDir()
	password := vault.PasswordOf("a password for a test")
	contents := sharedb.NewContents(testpool.Identity(1), testpool.Record(1))
	testpool.Must(sharedb.Create(testpool.Must(disk.OS(dir)), password, vault.Light, contents))
	link := filepath.Join(dir, name)
	for _, err := range []error{
		disk.Save(filepath.Join(dir, operator.RecordFile), contents.Record.Text()),
		os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(target, link),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	config := testpool.Must(operator.Config{Listen: "127.0.0.1:0", Beacon: []string{"http://127.0.0.1:1"}}.Complete())
	unlock := func(string) (vault.Password, error) { return password, nil } //nolint:unparam // Run wants this form
	lines := config.OpenLog(io.Discard)
	defer lines.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, operator.StatusFile)); err == nil {
				stop()
			}
		}
	}()
	return operator.Run(ctx, dir, config, unlock, lines, operator.Controls{}, operator.Seams{})
}

// The store could never be written, so the operator would run, and sign nothing.
func TestAnOperatorWhoseSlashingStoreIsALinkSaysSoAtItsStart(t *testing.T) {
	tier.RealTime(t)
	err := startWithLink(t, filepath.Join(operator.DataDir, "slashing.log"), filepath.Join(t.TempDir(), "slashing.log"))
	if err == nil || !strings.Contains(err.Error(), "symbolic link") {
		t.Errorf("the start gave %v", err)
	}
}

func TestAnOperatorWhoseDataFolderIsALinkStarts(t *testing.T) {
	tier.RealTime(t)
	if err := startWithLink(t, operator.DataDir, t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestTheStatusFileIsWrittenThroughNoPlantedLink(t *testing.T) {
	tier.RealTime(t)
	victim := filepath.Join(t.TempDir(), "backup")
	if err := disk.Save(victim, []byte("shares")); err != nil {
		t.Fatal(err)
	}
	if err := startWithLink(t, operator.StatusFile+".new", victim); err != nil {
		t.Fatal(err)
	}
	if text := string(testpool.Must(os.ReadFile(victim))); text != "shares" {
		t.Errorf("the file behind the link now holds %q", text)
	}
}
