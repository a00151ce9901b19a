package main

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/interop"
)

// The pools have no operator in common, so nobody else could refuse.
func TestOneKeystoreIsNotImportedIntoTwoPools(t *testing.T) {
	s := newShell(t)
	s.runOperators("a", "b", "c", "d", "e", "f", "g", "h")
	s.formPool("p", "a", "b", "c", "d")
	s.formPool("q", "e", "f", "g", "h")
	key, err := tbls.GenerateKey(rand.Reader)
	s.must(err)
	keystore, err := interop.KeystoreOf(key, "the keystore's")
	s.must(err)
	s.must(manifest.Save("keystore.json", keystore))
	s.write("keystore-password", "the keystore's")
	in := func(pool string) string {
		return " keystore.json --keystore-password-file keystore-password --dir " + pool + guardianOf(pool)
	}

	s.ok("pool import --no-history"+in("p"), "Imported 1 validator")
	s.fails("pool import --no-history"+in("q"), "was given to another pool")
	s.ok("pool import --no-history"+in("p"), "")

	notes, err := filepath.Glob(".splitkey-import-*")
	if err != nil || len(notes) != 1 {
		t.Fatalf("the notes are %v: %v", notes, err)
	}
	s.must(os.Remove(notes[0]))
	s.ok("pool import --no-history"+in("q"), "Imported 1 validator")
}

// fullFolder returns a folder in which the file "k" fits, and no note: its path is nearly as long as a path can be.
// That holds for root too, unlike a mode.
func (s *shell) fullFolder() string {
	folder := "."
	for name := strings.Repeat("d", 20); os.MkdirAll(filepath.Join(folder, name, name), 0o700) == nil; {
		folder = filepath.Join(folder, name)
	}
	return folder
}

func TestAKeystoreInAFolderThatTakesNoNoteIsNotImportedIntoTwoPools(t *testing.T) {
	s := newShell(t)
	s.runOperators("a", "b", "c", "d", "e", "f", "g", "h")
	s.formPool("p", "a", "b", "c", "d")
	s.formPool("q", "e", "f", "g", "h")
	key, err := tbls.GenerateKey(rand.Reader)
	s.must(err)
	keystore, err := interop.KeystoreOf(key, "the keystore's")
	s.must(err)
	path := filepath.Join(s.fullFolder(), "k")
	s.must(manifest.Save("k", keystore))
	s.must(os.Rename("k", path))
	s.write("keystore-password", "the keystore's")
	into := func(pool string) string {
		return "pool import --no-history " + path + " --keystore-password-file keystore-password --dir " + pool + guardianOf(pool)
	}

	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("HOME", "")
	s.fails(into("p"), "the import must be noted")
	t.Setenv("HOME", t.TempDir())
	s.ok(into("p"), "Imported 1 validator")
	s.fails(into("q"), "was given to another pool")
	s.ok(into("p"), "")
}
