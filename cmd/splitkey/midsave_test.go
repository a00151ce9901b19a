package main

import (
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// Such a backup counts as the newest, so it is the one that a person keeps.
func TestABackupInTheMiddleOfAnErasureHasNoErasedShare(t *testing.T) {
	const file = "a/" + sharedb.File
	s := newShell(t)
	s.newOperator("a")
	password, err := vault.ReadPassword("password", "password")
	s.must(err)
	db, err := operator.OpenShareDB("a", password)
	s.must(err)
	save := func(change func(*sharedb.Contents)) []byte {
		s.must(db.Update(func(c *sharedb.Contents) bool { change(c); return true }))
		sealed, err := os.ReadFile(file)
		s.must(err)
		return sealed
	}
	var pending sharedb.PendingShare
	pending.Share, err = tbls.SecretKeyFromBytes(slices.Repeat([]byte{1}, 32))
	s.must(err)
	with := save(func(c *sharedb.Contents) { c.Pending[pending.Digest()] = pending })
	without := save(func(c *sharedb.Contents) { clear(c.Pending) })
	s.must(os.WriteFile(file, append(with, without[len(with):]...), 0o600)) // the change is there, and the zeros are not

	backup, err := operator.BackUp("a", "a/copy", password)
	s.must(err)
	folder, err := disk.OS("a")
	s.must(err)
	_, copied, err := vault.OpenPaged(folder, "copy", "operator", password)
	s.must(err)
	if len(backup.Pending) > 0 || copied.Interrupted {
		t.Errorf("the backup has %d shares; it has a page of erased ones: %v", len(backup.Pending), copied.Interrupted)
	}
}
