package main

import (
	"os"
	"testing"
)

func TestABackupGoesOnlyToARegularFile(t *testing.T) {
	s := newShell(t)
	s.newOperator("alice")
	s.must(os.Symlink("elsewhere", "link"))
	s.refuses("backup --dir alice", []mistake{{"link", "symbolic link"}, {"/dev/stdout", "left as it is"}})
}

// As from a folder that is mounted read-only.
func TestABackupIsMadeThoughItCannotBeNoted(t *testing.T) {
	s := newShell(t)
	s.newOperator("alice")
	s.must(os.Mkdir("alice/last-backup", 0o700))
	s.ok("backup --dir alice copy", "the status will go on asking")
}

func TestAFirstHotKeyInAFolderTakesNoShortPassword(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	s.must(os.Remove("p/pool.vault"))
	s.write("short", "x")
	for _, command := range []string{"hot-key", "takeover"} {
		s.fails("pool "+command+" --dir p --password-file short", "too short")
	}
}
