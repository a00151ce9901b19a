package main

import (
	"github.com/splitkey/splitkey/internal/lab/tier"
	"strings"
	"testing"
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
