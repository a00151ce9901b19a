package main

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestARepeatedJoinDropsNoFlagAndFinishesAKilledOne(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	join := s.start("pool invite --dir p --operators 2 --address "+s.freeAddresses(1)[0], "").joinCommand() + " --no-run --dir e --name e"
	s.ok(join+" --label provider=amce", "e now serves")
	s.refuses(join, []mistake{
		{"--label provider=acme", "`splitkey record`"},
		{"--other-address 127.0.0.1:9", "`splitkey record`"},
		{"--id 77", "never changes"},
		{"--execution http://127.0.0.1:1", "another execution"},
	})

	record := s.read("e/record.json")
	s.must(os.Remove("e/record.json"))
	s.ok(join+" --label provider=amce", "serves tidewell already")
	if s.read("e/record.json") != record {
		t.Error("the record was not written again as it was")
	}
}
