package main

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/invitation"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// twoRecords returns an operator's record, and the one that has replaced it.
func (s *shell) twoRecords() (older, later manifest.OperatorRecord) {
	s.newOperator("e")
	older, err := manifest.LoadOperatorRecord("e/record.json")
	s.must(err)
	older = testpool.Must(older.Sign(testpool.Identity(77)))
	later = older.MovedTo([]string{"new.example.org:7535"}, time.Now())
	later.Sequence++
	return older, testpool.Must(later.Sign(testpool.Identity(77)))
}

func TestAnInvitationKeepsAnOperatorsLaterRecord(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	older, later := s.twoRecords()
	invite := s.start("pool invite --dir p --operators 2 --address "+s.freeAddresses(1)[0], "")
	link := testpool.Must(invitation.ParseLink(invite.await(`splitkey://\S+`)))
	testpool.Must(link.Apply(t.Context(), older.Text()))
	testpool.Must(link.Apply(t.Context(), later.Text()))
	if _, err := link.Apply(t.Context(), older.Text()); err == nil || s.read("p/applicants/e.json") != string(later.Text()) {
		t.Errorf("the older record got %v, and the pool has %s", err, s.read("p/applicants/e.json"))
	}
}

func TestSetupKeepsAFoundersLaterRecord(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	older, later := s.twoRecords()
	answers := []string{"tidewell", s.beacon, withdrawal, withdrawal, "1", "g.vault", s.freeAddresses(1)[0], "yes"}
	setup := s.start("pool setup --dir p --guardian-password-file second", strings.Join(answers, "\n")+"\n")
	link := testpool.Must(invitation.ParseLink(setup.await(`splitkey://\S+`)))
	go func() { _, _ = link.Apply(t.Context(), later.Text()) }()
	setup.await("1 of 4: e")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // a founder waits for the others
	defer cancel()
	if _, err := link.Apply(ctx, older.Text()); err == nil || !strings.Contains(err.Error(), "a later record of e") {
		t.Errorf("the older record got %v", err)
	}
}

func TestAnOperatorFromABackupJoinsOnceItHasDoneWhatTheRefusalSays(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	s.newOperator("e")
	s.must(os.CopyFS("backup", os.DirFS("e")))
	s.must(os.Chmod("backup/keys.vault", 0o600))
	s.ok("record --dir e --capacity 700", "")
	s.ok("record --dir e --capacity 800", "")
	invite := s.start("pool invite --dir p --operators 2 --address "+s.freeAddresses(1)[0], "")
	join := invite.joinCommand() + " --no-run"
	s.ok(join+" --dir e", "e now serves")

	refusal := s.fails(join+" --dir backup", "a later record of e")
	s.ok(regexp.MustCompile(`record --sequence \d+`).FindString(refusal)+" --dir backup", "")
	s.ok(join+" --dir backup", "e now serves")
	if s.read("p/applicants/e.json") != s.read("backup/record.json") {
		t.Error("the pool does not have the restored operator's record")
	}
}
