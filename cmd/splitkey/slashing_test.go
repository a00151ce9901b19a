package main

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/migrate"
)

func (s *shell) writeHistory(path string, history watermarks, network duty.Network) {
	data, err := migrate.MarshalInterchange(history, network.GenesisValidatorsRoot)
	s.must(err)
	s.write(path, string(data))
}

func TestAnExportCoversTheDiskAndThePresent(t *testing.T) {
	s := newShell(t)
	record := s.newOperator("a")
	old, ahead := tbls.PublicKey{1}, tbls.PublicKey{2}
	history := watermarks{old: {Source: 1, Target: 3, Slot: 5}, ahead: {Source: 8000, Target: 9000, Slot: 7}}
	s.writeHistory("ours.json", history, record.Network)
	s.writeHistory("theirs.json", history, duty.Network{})
	s.fails("slashing import --dir a theirs.json", "another network")
	s.ok("slashing import --dir a ours.json --yes", "2 validators")
	s.fails("slashing export --dir a a/keys.vault", "left as it is")

	s.ok("slashing export --dir a disk.json --disk-only", "2 validators")
	if s.read("disk.json") != s.read("ours.json") {
		t.Error(s.read("disk.json"))
	}
	s.ok("slashing export --dir a all.json", "2 validators")
	s.ok("slashing export --dir a all.json --disk-only", "2 validators")
	got, err := cli.ReadHistory("all.json", record.Network)
	s.must(err)
	// The chain began in epoch 1000.
	present := duty.Watermark{Source: 999, Target: 1001, Slot: 2001}
	if got[old].Max(present) != got[old] || got[ahead].Max(present).Max(history[ahead]) != got[ahead] {
		t.Errorf("exported %v", got)
	}
}

func TestAHistoryOfTheFutureIsImportedOnlyIfConfirmed(t *testing.T) {
	s := newShell(t)
	record := s.newOperator("a")
	write := func(watermark duty.Watermark) {
		s.writeHistory("history.json", watermarks{{1}: watermark}, record.Network)
	}
	for _, watermark := range []duty.Watermark{{Target: 99999999999}, {Source: 5000, Target: 3}, {Slot: 9000}} {
		write(watermark)
		s.fails("slashing import --dir a history.json", "reaches into the future")
	}
	s.ok("slashing export --dir a disk.json --disk-only", "0 validators")
	write(duty.Watermark{Source: 998, Target: 1000, Slot: 2000})
	s.ok("slashing import --dir a history.json", "1 validator")
	t.Setenv("SPLITKEY_BEACON", "http://127.0.0.1:1")
	s.fails("slashing import --dir a history.json", "cannot be compared")
	s.ok("slashing import --dir a history.json --yes", "1 validator")
}

func TestAnImportedHistoryIsInTheVaultAndAsksForABackup(t *testing.T) {
	s := newShell(t)
	record := s.newOperator("a")
	s.writeHistory("ours.json", watermarks{{1}: {Source: 8000, Target: 9000, Slot: 7}}, record.Network)
	s.writeHistory("less.json", watermarks{{1}: {Source: 1, Target: 2, Slot: 3}}, record.Network)
	s.ok("slashing import --dir a ours.json --yes", "splitkey backup")
	s.ok("slashing import --dir a less.json --yes", "1 validator")

	s.must(os.RemoveAll("a/data"))
	s.ok("slashing export --dir a disk.json --disk-only", "1 validator")
	if s.read("disk.json") != s.read("ours.json") {
		t.Error(s.read("disk.json"))
	}
}

func TestAVaultWithTheHistoriesOfAWholePoolOpens(t *testing.T) {
	s := newShell(t)
	record := s.newOperator("a")
	history := watermarks{}
	for i := range 70_000 {
		history[[48]byte{byte(i), byte(i >> 8), byte(i >> 16)}] = duty.Watermark{Source: 1, Target: 2, Slot: 3}
	}
	s.writeHistory("all.json", history, record.Network)
	s.ok("slashing import --dir a all.json --yes", "70000 validators")
	s.must(os.RemoveAll("a/data"))
	s.ok("slashing export --dir a disk.json --disk-only", "70000 validators")
}
