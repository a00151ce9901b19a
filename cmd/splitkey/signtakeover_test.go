package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

func TestAnOfflineGuardianRemembersItsTakeoversAndSeesRiskedKeys(t *testing.T) {
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	guardian := guardianOf("p")
	s.ok("pool plan --dir p --validators 1", "")
	s.fails("pool create --dir p --draft create.json", "must sign")
	s.fails("pool takeover --dir p --yes --draft takeover.json", "must sign")
	s.ok("pool sign takeover.json"+guardian, "now has 1 signature")
	s.fails("pool sign create.json"+guardian, "has signed a takeover")

	notes, err := filepath.Glob("*.takeover-*.json")
	s.must(err)
	if len(notes) != 1 {
		t.Fatalf("the guardian has the notes %v", notes)
	}
	if note, err := poollog.LoadMandateFile(notes[0]); err != nil || len(note.Witnesses) != 4 {
		t.Fatalf("the note must say who the witnesses are: %+v, %v", note, err)
	}
	s.fails("pool apply --dir p "+notes[0], "nothing was changed")
	s.must(os.Remove(notes[0]))

	draft, err := poollog.LoadMandateFile("create.json")
	s.must(err)
	draft.Risked = []tbls.PublicKey{{7}}
	s.must(manifest.Save("create.json", draft))
	s.ok("pool sign create.json"+guardian, "gets SLASHED:\n  "+draft.Risked[0].String())
}
