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
	s.fails("pool hot-key --dir p --password-file short", "wrong password") // the payer's vault shows the slip
	s.must(os.Remove("p/payer.vault"))
	s.fails("pool hot-key --dir p --password-file short", "too short")
}

// Init writes the settings, the vault and the record, in that order.
func TestAnInitThatWasKilledCanBeFinished(t *testing.T) {
	s := newShell(t)
	s.must(os.MkdirAll("alice/keys.vault.tmp/in-the-way", 0o700))
	s.fails(initOperator("alice"), "keys.vault")
	s.must(os.RemoveAll("alice/keys.vault.tmp"))
	s.fails(initOperator("alice")+" --log-format json", "or remove that file")
	record := s.newOperator("alice")

	s.must(os.Remove("alice/record.json"))
	s.fails(initOperator("alice")+" --capacity 6", "`splitkey record` writes")
	s.ok("record --dir alice", record.Name)
	s.must(os.Remove("alice/record.json"))
	if again := s.newOperator("alice"); again.Signature != record.Signature {
		t.Error("the same init has written another record")
	}
	s.ok("validators --dir alice", "")
}

func TestAPoolsInitThatWasInterruptedCanBeFinished(t *testing.T) {
	s := newShell(t)
	for dir, file := range map[string]string{"p": "pool.vault", "q": "pool.yaml", "r": "definition.json"} {
		s.must(os.MkdirAll(dir+"/"+file+".tmp/in-the-way", 0o700))
		s.fails(s.initPool(dir), file)
		s.must(os.RemoveAll(dir + "/" + file + ".tmp"))
		s.guardianKey("other")
		s.fails(initPoolOf(dir, s.founders()...)+guardianOf("other"), "may be another pool's")
		guardian := s.read(dir + ".guardian")
		s.ok(s.initPool(dir), "Back up this folder")
		if s.read(dir+".guardian") != guardian || s.read(dir+"/pool.yaml") == "" {
			t.Errorf("after a failure at %s, the guardian has changed, or the settings are lost", file)
		}
	}
}

func TestABackupOfAFolderThatMayBeOldDoesNotSayToDestroyTheOthers(t *testing.T) {
	s := newShell(t)
	s.newOperator("alice")
	s.ok("backup --dir alice copy", "older backups only once the running operator has caught up")
}
