package operator_test

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestACopyThatEndsBeforeASaveIsRestored(t *testing.T) {
	fs, password := memdisk.New(), vault.PasswordOf("for tests only")
	identity := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	contents := sharedb.NewContents(identity, manifest.OperatorRecord{})
	contents.Enclosed = []sharedb.EnclosedFile{{Path: operator.ConfigFile, Data: []byte("{}")}}
	db := testpool.Must(sharedb.Create(fs, password, vault.Light, contents))
	save := func(change func(*sharedb.Contents)) (size int) {
		if err := db.Update(func(c *sharedb.Contents) bool { change(c); return true }); err != nil {
			t.Fatal(err)
		}
		return len(testpool.Must(fs.ReadFile(sharedb.File)))
	}
	add := func(keys ...byte) (size int) {
		return save(func(c *sharedb.Contents) {
			for _, key := range keys {
				held := sharedb.CertifiedShare{Share: testpool.Must(tbls.GenerateKey(rand.Reader))}
				held.PublicKey[0] = key
				c.Validators.Set(held.PublicKey, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{held}})
			}
		})
	}
	add(1, 2)
	afterThird, afterFourth := add(3), add(4)
	beforeErasure := testpool.Must(fs.ReadFile(sharedb.File))
	save(func(c *sharedb.Contents) { c.Validators.Delete(tbls.PublicKey{1}) })
	flipped := slices.Clone(beforeErasure)
	flipped[afterThird+100] ^= 1

	for name, test := range map[string]struct {
		file       []byte
		held, lost int
		err        error
	}{
		"before a new share":       {beforeErasure[:afterThird], 3, 0, nil},
		"within a save":            {beforeErasure[:afterFourth-1], 3, 0, nil},
		"before an erasure":        {testpool.Must(fs.ReadFile(sharedb.File))[:afterFourth], 3, 1, nil},
		"within the first change":  {file: beforeErasure[:9000], err: vault.ErrDamaged},
		"not cut, but a bit wrong": {file: flipped, err: vault.ErrDamaged},
	} {
		r := operator.Restoration{Dir: filepath.Join(t.TempDir(), "restored"), Backup: filepath.Join(t.TempDir(), "copy"), Password: password}
		if err := os.WriteFile(r.Backup, test.file, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := r.Restore(); !errors.Is(err, cmp.Or(test.err, operator.ErrCut)) {
			t.Errorf("%s, with no word: %v", name, err)
		} else if _, err := os.Stat(r.Dir); err == nil {
			t.Errorf("%s: the refusal has made a folder", name)
		}
		r.Salvage = true
		if restored, err := r.Restore(); !errors.Is(err, test.err) {
			t.Errorf("%s: %v", name, err)
		} else if err == nil {
			c := testpool.Must(operator.OpenShareDB(r.Dir, password)).Contents()
			if held := c.Count().Validators; !c.Identity.Equal(identity) || held != test.held || restored.LostShares != test.lost || !restored.WasCut {
				t.Errorf("%s: it has %d shares, and has lost %d", name, held, restored.LostShares)
			}
		}
	}
}
