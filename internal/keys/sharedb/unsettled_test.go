package sharedb

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// A kill leaves what was not synced in the kernel's cache. The next process reads that, and a power cut may yet take it back.
func TestWhatIsConfirmedAfterAKillSurvivesAPowerCut(t *testing.T) {
	replaceShare := func(c *Contents) bool {
		c.Change(tbls.PublicKey{1}, func(v *ValidatorShares) { v.Generations[0].Share = newShare() })
		return true
	}
	killedIn := map[string]func(*DB) error{
		"an append": func(db *DB) error { return db.Update(replaceShare) },
		"a rewrite": func(db *DB) error { return db.ChangePassword(password, vault.Light) },
	}
	nextAsked := map[string]func(*Contents) bool{
		"a change":                replaceShare,
		"a change that is stored": func(*Contents) bool { return false },
	}
	contents, random := withValidators(t, 3), rand.New(rand.NewPCG(1, 0))
	for first, save := range killedIn {
		for second, change := range nextAsked {
			for last, saved := 0, false; !saved; last++ {
				fs, ops := memdisk.New(), 0
				db := must(Create(fs, password, vault.Light, contents))
				cached := fs
				fs.SetHook(func(memdisk.Op) error {
					if ops++; ops == last+1 {
						cached = fs.Clone()
					}
					return nil
				})
				must(0, save(db))
				fs.SetHook(nil)
				saved = ops <= last

				db = must(Open(cached, password))
				must(0, db.Update(change))
				for range 10 {
					cut := cached.Clone()
					cut.PowerCut(random)
					if got, err := Open(cut, password); err != nil || !reflect.DeepEqual(got.Contents(), db.Contents()) {
						t.Errorf("killed after %d operations of %s: %s is confirmed, and then lost (%v)", last, first, second, err)
						break
					}
				}
			}
		}
	}
}

func TestNothingIsConfirmedWhileTheLastSaveCannotBeFinished(t *testing.T) {
	fs := memdisk.New()
	db := must(Create(fs, password, vault.Light, withValidators(t, 3)))
	fs.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.Sync {
			return errors.New("the disk is full")
		}
		return nil
	})
	erase := func(c *Contents) bool {
		defer c.Validators.Clear()
		return c.Validators.Len() > 0
	}
	for process := range 2 {
		if db.Update(erase) == nil {
			t.Errorf("process %d confirms a change that is only in the kernel's cache", process)
		}
		db = must(Open(fs, password))
		_, _ = db.FinishLastSave() // an operator only logs this failure
	}
}
