package main

import (
	"testing"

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
