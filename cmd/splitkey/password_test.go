package main

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestAnOperatorChangesItsPassword(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	s.ok("backup --dir a old.vault", "Wrote")
	s.write("short", "short")
	s.write("third", "third"+secret)
	before := s.read("a/keys.vault")

	s.refuses("password --dir a", []mistake{
		{"", "--new-password-file"},
		{"--new-password-file short", "too short"},
		{"--new-password-file password", "is the old one"},
		{"--password-file third --new-password-file second", "wrong password"},
	})
	running, err := operator.Lock("a")
	s.must(err)
	s.fails("password --dir a --new-password-file second", "lock")
	s.must(running.Close())
	if s.read("a/keys.vault") != before {
		t.Fatal("a refused command changed the vault")
	}

	s.ok("password --dir a --new-password-file second", "has the new password")
	s.ok("password --dir a --new-password-file second", "has the new password") // as after an interruption
	s.fails("backup --dir a new.vault", "wrong password")
	s.fails("backup --dir a --password-file second old.vault", "another password")
	s.ok("backup --dir a --password-file second new.vault", "Wrote")
}

func TestABackupBesideAChangeOfThePasswordDoesNotCount(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	old, err := vault.ReadPassword("password", "password")
	s.must(err)
	changed := make(chan error, 1)
	go func() {
		slow := vault.Cost{KiB: 64 << 10, Passes: 3, Lanes: 1}
		changed <- operator.ChangePassword("a", old, vault.PasswordOf("third"+secret), slow)
	}()
	for len(changed) == 0 {
		_, _ = operator.BackUp("a", "old.vault", old) // the last ones find the password changed
	}
	s.must(<-changed)
	if _, err := os.Stat("a/" + operator.BackupNoteFile); err == nil {
		t.Error("the status will ask for no backup, though none has the new password")
	}
}
