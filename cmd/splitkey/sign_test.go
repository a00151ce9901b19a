package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The drafting machine is not trusted. Whatever it writes, the guardian sees the new members or a refusal.
func TestSignShowsWhoJoinsEachCommittee(t *testing.T) {
	tier.RealTime(t)
	const validators = 5
	s := newShell(t)
	operators := []string{"a", "b", "c", "d"}
	s.runOperators(operators...)
	s.formPool("p", operators...)
	s.ok(fmt.Sprint("pool plan --dir p --validators ", validators), "")
	s.ok("pool create --dir p"+guardianOf("p"), "Made 5 validators")
	s.fails("pool refresh --all --dir p --draft honest.json", "must sign")
	doctored := func(change func(*mandatefile.File)) string {
		file, err := mandatefile.Load("honest.json")
		s.must(err)
		members := file.Mandates[0].Reshare[validators-1].Members
		copy(members, []cluster.OperatorID{1, 2, 3})
		change(file)
		s.must(manifest.Save("doctored.json", file))
		return "pool sign doctored.json" + guardianOf("p")
	}

	said := s.run("pool sign honest.json"+guardianOf("p"), "0 new members in 5 committees", false)
	if strings.Count(said, "goes to the operators") != validators || strings.Contains(said, "WARNING") {
		t.Errorf("a refresh reads:\n%s", said)
	}
	said = s.run(doctored(func(*mandatefile.File) {}), "3 new members in 1 committee", false)
	_, firstMove, _ := strings.Cut(said, "goes to the operators")
	if !strings.HasPrefix(firstMove, " [1 2 3 ") || !strings.Contains(said, "enough to sign without the others") {
		t.Errorf("a theft reads:\n%s", said)
	}

	for _, hide := range []func(*mandatefile.File){
		func(f *mandatefile.File) { f.Log = nil },
		func(f *mandatefile.File) { f.Log.Records = f.Log.Records[:1] },
	} {
		sign := doctored(hide)
		unsigned := s.read("doctored.json")
		if s.fails(sign, "does not prove who holds 5 keys"); s.read("doctored.json") != unsigned {
			t.Error("a draft that hides who joins was signed")
		}
	}
	s.fails(doctored(func(f *mandatefile.File) { f.Log.Records = nil }), "mandate 1 does not follow")
	s.fails(doctored(func(f *mandatefile.File) { // a decoy must not vouch for another log than the real mandate's
		decoy := mandate.Mandate{Pool: f.Mandates[0].Pool, Previous: f.Mandates[0].Pool}
		decoy.Vouch = &mandate.Vouch{}
		f.Mandates, f.Log.Records = append([]mandate.Mandate{decoy}, f.Mandates...), nil
	}), "mandate 2 does not follow")
	s.fails(doctored(func(f *mandatefile.File) { f.Mandates[0].Pool[0]++ }), "another pool")
	s.fails(doctored(func(f *mandatefile.File) {
		log := lane.Of(f.Mandates[0].Pool)
		entry, err := poolstate.ReadEntry(log, f.Log.Records[0].Body)
		s.must(err)
		entry.Mandate.Create.Keys[validators-1].Members = f.Mandates[0].Reshare[validators-1].Members
		f.Log.Records[0].Body, err = log.Encrypt(poolstate.EntryFormat.Encode(entry))
		s.must(err)
	}), "damaged or forged")
}
