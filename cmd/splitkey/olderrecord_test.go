package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/invitation"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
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
