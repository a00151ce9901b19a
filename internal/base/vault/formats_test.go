package vault

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

// The salt and the nonce are random, so the sample is only read.
func TestSampleVault(t *testing.T) {
	fs, password, cost := memdisk.New(), PasswordOf("for tests only"), Cost{KiB: 96, Passes: 2, Lanes: 3}
	_, notCreated := Create(fs, "fresh", "operator", password, cost, []byte("contents"))
	fresh, err := fs.ReadFile("fresh")
	must(t, errors.Join(notCreated, err))
	stored := samples.Stored(t, "vault."+Version+".bin", fresh)
	must(t, disk.Replace(fs, "stored", stored))
	_, contents, err := Open(fs, "stored", "operator", password)
	if _, d, _, _ := parse(stored, "operator"); err != nil || string(contents) != "contents" || d.Cost != cost || len(stored) != len(fresh) {
		t.Errorf("got %q at the cost %v, and the error %v", contents, d.Cost, err)
	}
}
