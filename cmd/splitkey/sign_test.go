package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The drafting machine is not trusted. Whatever it writes, the guardian sees the new members or a refusal.
func TestSignShowsWhoJoinsEachCommittee(t *testing.T) {
	const validators = 5
	s := newShell(t)
	operators := []string{"a", "b", "c", "d"}
	s.runOperators(operators...)
	s.formPool("p", operators...)
	s.ok(fmt.Sprint("pool plan --dir p --validators ", validators), "")
	s.ok("pool create --dir p"+guardianOf("p"), "Made 5 validators")
	s.fails("pool refresh --all --dir p --draft honest.json", "must sign")
	doctored := func(change func(*poollog.MandateFile)) string {
		file, err := poollog.LoadMandateFile("honest.json")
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
	said = s.run(doctored(func(*poollog.MandateFile) {}), "3 new members in 1 committee", false)
	_, firstMove, _ := strings.Cut(said, "goes to the operators")
	if !strings.HasPrefix(firstMove, " [1 2 3 ") || !strings.Contains(said, "enough to sign without the others") {
		t.Errorf("a theft reads:\n%s", said)
	}

	for _, hide := range []func(*poollog.MandateFile){
		func(f *poollog.MandateFile) { f.Log = nil },
		func(f *poollog.MandateFile) { f.Log.Entries = f.Log.Entries[:1] },
	} {
		sign := doctored(hide)
		unsigned := s.read("doctored.json")
		if s.fails(sign, "does not prove who holds 5 keys"); s.read("doctored.json") != unsigned {
			t.Error("a draft that hides who joins was signed")
		}
	}
	s.fails(doctored(func(f *poollog.MandateFile) { f.Log.Entries = nil }), "mandate 1 does not follow")
	s.fails(doctored(func(f *poollog.MandateFile) { // a decoy must not vouch for another log than the real mandate's
		decoy := poollog.Mandate{Pool: f.Mandates[0].Pool, Previous: f.Mandates[0].Pool}
		decoy.Vouch = &poollog.Vouch{}
		f.Mandates, f.Log.Entries = append([]poollog.Mandate{decoy}, f.Mandates...), nil
	}), "mandate 2 does not follow")
	s.fails(doctored(func(f *poollog.MandateFile) { f.Mandates[0].Pool[0]++ }), "another pool")
	s.fails(doctored(func(f *poollog.MandateFile) {
		moves := f.Log.Entries[0].Mandate.Create.Moves
		moves[validators-1].Members = slices.Clone(f.Mandates[0].Reshare[validators-1].Members)
	}), "damaged or forged")
}
