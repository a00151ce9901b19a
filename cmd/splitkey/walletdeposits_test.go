package main

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The last run cannot be told from that of a snapshot which was put back after it, so it must not call its file new.
func TestAnotherWalletsFirstDepositsAreExplained(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	_, setup := s.startSetup(" --transactions mandate.json")
	<-setup.ended
	s.sendFromAnotherWallet("mandate.json")
	s.fails("pool create --dir p --transactions switches.json", "switches.json has 1 transaction")
	s.sendFromAnotherWallet("switches.json")
	said := s.run("pool create --dir p --transactions unused.json --json", "the first file gets that caution too", false)
	if !strings.Contains(said, `"novelty":"unknown","new":false`) {
		t.Errorf("want a file that is called neither new nor a repeat:\n%s", said)
	}
	s.run("pool create --dir p --json", `"novelty":"repeat","new":false`, false)
}

func TestAnotherWalletsFirstDepositsAreNew(t *testing.T) {
	tier.RealTime(t)
	known.Bug(t, "W1542", "the first file is not called new")
	s := newShell(t)
	_, setup := s.startSetup(" --transactions mandate.json")
	<-setup.ended
	s.sendFromAnotherWallet("mandate.json")
	s.fails("pool create --dir p --transactions switches.json", "switches.json has 1 transaction")
	s.sendFromAnotherWallet("switches.json")
	if said := s.run("pool create --dir p --transactions unused.json --json", `"new":`, false); !strings.Contains(said, `"new":true`) {
		t.Errorf("the first file is not called new:\n%s", said)
	}
}
