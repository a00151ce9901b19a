package main

import (
	"os"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestOneBackupRestoresTheSettingsAndThePools(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	s.ok("serve --dir f1 p/definition.json --relay f2/record.json", "now serves")
	s.write("f1/config.yaml", "# "+secret+"\n"+s.read("f1/config.yaml"))
	s.ok("backup --dir f1 copy --json", `"file":"copy"`)
	if strings.Contains(s.read("copy"), secret) {
		t.Error("the backup has the settings in the clear")
	}

	s.ok("restore copy --dir back --json", `"changed":true,"validators":0,"pools":["tidewell"]`)
	forwarders, err := os.ReadDir("f1/relays")
	s.must(err)
	for _, name := range []string{"config.yaml", "record.json", "pools/tidewell.json", "relays/" + forwarders[0].Name()} {
		if s.read("back/"+name) != s.read("f1/"+name) {
			t.Errorf("%s differs", name)
		}
	}
	s.ok("serve --dir back --stop tidewell", "")
	s.ok("restore copy --dir back --json", `"changed":false,"validators":0,"pools":[]`)

	// The restored vault still encloses the first backup's files.
	s.ok("backup --dir back copy", "Wrote")
	s.ok("restore copy --dir moved --beacon http://127.0.0.1:2", "It serves no pool")
	if config := s.read("moved/config.yaml"); !strings.Contains(config, "127.0.0.1:2\n") || strings.Contains(config, s.beacon) {
		t.Errorf("the settings are:\n%s", config)
	}

	for _, lost := range []string{"keys.vault", "config.yaml"} { // by a kill, and by a person's copy of the file alone
		s.must(os.Remove("moved/" + lost))
		s.ok("restore copy --dir moved", "Restored f1")
	}
}

func TestARestoreAdvisesNoServingOfAStoppedPool(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	s.ok("serve --dir f1 p/definition.json", "now serves")
	s.ok("serve --dir f1 --stop tidewell", "")
	s.ok("backup --dir f1 copy", "Wrote")
	s.must(os.Remove("f1/keys.vault"))
	s.ok("restore copy --dir f1", "It had stopped serving tidewell")
	s.ok("serve --dir f1 p/definition.json", "This undoes `splitkey serve --stop tidewell`")
}

func TestARestoreReplacesNoVaultAndJoinsNoStore(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	s.newOperator("b")
	s.ok("backup --dir a early", "Wrote")
	s.ok("restore early --dir old", "Restored")
	db, err := operator.OpenShareDB("a", vault.PasswordOf("password"+secret))
	s.must(err)
	s.must(db.Update(func(c *sharedb.Contents) bool {
		c.Histories[tbls.PublicKey{1}] = duty.Watermark{Target: 9}
		return true
	}))
	s.ok("backup --dir a copy", "Wrote")
	hostile, err := db.Copy([]sharedb.EnclosedFile{{Path: "pools/../../escaped.json", Data: []byte("{}")}})
	s.must(err)
	s.write("hostile", string(hostile))
	s.write("torn", s.read("copy")[:len(s.read("copy"))/2])
	s.must(os.MkdirAll("store/data", 0o700))
	lock, err := operator.Lock("locked")
	s.must(err)

	before := s.read("old/keys.vault") + s.read("b/keys.vault")
	s.refuses("restore", []mistake{
		{"copy --dir old", "lacks some of the backup"},
		{"copy --dir b", "another operator"},
		{"copy --dir store", "could pass for current"},
		{"copy --dir locked", "another process"},
		{"copy --dir password", "no folder"},
		{"copy --dir new --password-file second", "wrong password"},
		{"copy --dir new --log-format xml", "log_format"},
		{"torn --dir new", "damaged"},
		{"a/record.json --dir new", "does not begin as a vault does"},
		{"absent --dir new", "no such file"},
		{"a/keys.vault --dir new", "--beacon URL"},
		{"hostile --dir new --beacon BEACON", "does not know"},
	})
	s.must(lock.Close())
	for _, path := range []string{"new/keys.vault", "store/keys.vault", "locked/keys.vault", "escaped.json"} {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s was written", path)
		}
	}
	if s.read("old/keys.vault")+s.read("b/keys.vault") != before {
		t.Error("a vault was replaced")
	}
	s.ok("restore early --dir a", "has the operator a already, with all shares of this backup that are still of use. Nothing was changed")
}
