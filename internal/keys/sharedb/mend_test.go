package sharedb

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

var spoilers = map[string]func(*Contents){
	"an empty validator": func(c *Contents) { c.Validators.Set(tbls.PublicKey{9}, ValidatorShares{}) },
	"a blank peer":       func(c *Contents) { c.Peers[0] = manifest.OperatorRecord{} },
}

func TestASpoiltVaultOpensWithAllItsShares(t *testing.T) {
	for name, spoil := range spoilers {
		spoilt := sampleContents(t)
		spoil(spoilt)
		db, _, err := open(t, encoded(t, spoilt))
		if err != nil || !Equal(db.Contents(), sampleContents(t)) {
			t.Errorf("with %s, it is not as it was before: %v", name, err)
		}
	}
}

func TestNoChangeIsSavedThatAStartCannotUse(t *testing.T) {
	for name, spoil := range spoilers {
		db, _, err := open(t, encoded(t, sampleContents(t)))
		if err != nil {
			t.Fatal(err)
		}
		err = db.Update(func(c *Contents) bool {
			spoil(c)
			return true
		})
		if !errors.Is(err, errUnusable) || !Equal(db.Contents(), sampleContents(t)) {
			t.Errorf("%s was saved: %v", name, err)
		}
	}
}

func TestNeitherAnUnknownKeyNorABlankRecordIsAdded(t *testing.T) {
	c := sampleContents(t)
	c.Change(tbls.PublicKey{9}, func(v *ValidatorShares) { v.Indexed = true })
	if c.AddPeers(manifest.OperatorRecord{}) || !Equal(c, sampleContents(t)) {
		t.Error("the contents have changed")
	}
}
