package sharedb

import (
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// noLeases cannot tell whether somebody else has a file open.
type noLeases struct{ disk.FS }

type neverAlone struct{ disk.Editable }

func (neverAlone) Alone() bool { return false }

func (fs noLeases) Edit(name string) (disk.Editable, error) {
	f, err := fs.FS.Edit(name)
	return neverAlone{f}, err
}

func TestACopyThatEndsWithinALongerRewriteIsSalvaged(t *testing.T) {
	plain, withIzar := tbls.PublicKey{0, 0, 1}, tbls.PublicKey{1}
	for gone, fs := range map[tbls.PublicKey]disk.FS{plain: noLeases{memdisk.New()}, withIzar: memdisk.New()} {
		before := withValidators(t, 20)
		db := must(Create(fs, password, vault.Light, before))
		size := len(must(fs.ReadFile(File)))
		must(0, update(db, func(c *Contents) {
			c.Validators = withValidators(t, 300).Validators
			for key, v := range before.Validators.All {
				c.Validators.Set(key, v)
			}
			c.Validators.Delete(gone)
		}))
		expectOnlyItsShares(t, fs, db.Contents())
		if !reflect.DeepEqual(must(Open(fs, password)).Contents(), db.Contents()) {
			t.Error("the whole file lacks the save")
		}

		sealed, lost, err := Salvage(disk.AlreadyRead(File, must(fs.ReadFile(File))[:size]), File, password)
		if err != nil {
			t.Fatal(err)
		}
		got := must(Read(disk.AlreadyRead(File, sealed), File, password))
		// A rewrite leaves no trace of the validator that has gone, and an append leaves it with no share.
		if wantLost := map[tbls.PublicKey]int{plain: 0, withIzar: 1}[gone]; got.Validators.Len() != before.Validators.Len()-1+wantLost || lost != wantLost {
			t.Errorf("the copy has %d validators, and has lost %d shares", got.Validators.Len(), lost)
		}
		for key, v := range got.Validators.All {
			if key == gone && v.Izar != nil || key != gone && !reflect.DeepEqual(v, before.Validators.Get(key)) {
				t.Errorf("the copy has %+v", v)
			}
		}
	}
}

func TestACopyThatWasSizedBeforeARewriteOfNoMoreIsWhole(t *testing.T) {
	fs := noLeases{memdisk.New()}
	db := must(Create(fs, password, vault.Light, withValidators(t, 20)))
	size := len(must(fs.ReadFile(File)))
	must(0, update(db, func(c *Contents) { c.Validators.Delete(tbls.PublicKey{0, 0, 1}) }))
	file := must(fs.ReadFile(File))
	if got, err := Read(disk.AlreadyRead(File, file[:min(size, len(file))]), File, password); err != nil || !reflect.DeepEqual(got, db.Contents()) {
		t.Errorf("the copy lacks the save: %v", err)
	}
}
