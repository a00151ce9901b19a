package main

import (
	"os"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAnExitsDraftKeepsItsFlags(t *testing.T) {
	tier.Slow(t)
	tier.RealTime(t)
	s := newScriptShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	s.script("pool plan --dir p --validators 2")
	made := s.script("pool create --dir p" + guardianOf("p"))
	first, second := made.at("validators.1"), made.at("validators.0")
	draft := func(file, flags string) {
		s.script("pool exit --dir p --draft "+file+" "+flags, "error.code=needs_guardian")
		s.script("pool sign --yes " + file + guardianOf("p"))
	}

	draft("saved.json", first+" "+second+" --first-index 5000 --save exits.json")
	s.script("pool apply --dir p saved.json --yes", "exits.#=2", "exits.0.state=saved", "exits.0.pubkey="+first, "exits.0.index=5000")
	s.must(os.Remove("exits.json"))
	s.script("pool apply --dir p saved.json --first-index 7 --save-each each", "exits.1.file=each/8-"+second+".json")

	draft("sent.json", "--all --yes")
	s.fails("pool apply --dir p sent.json", "end 2 validators")
	s.fails("pool apply --dir p sent.json --first-index 7 --save-each each", "this one is for --all")
	s.fails("pool exit --dir p --all --save exits.json --draft sent.json", "it is for something else")

	released, err := mandatefile.Load("saved.json")
	s.must(err)
	released.Exits = nil
	s.must(manifest.Save("released.json", released))
	s.script("pool apply --dir p released.json --yes", "error.code=usage")
	s.fails("pool apply --dir p released.json --send", "end 2 validators")
	s.script("pool apply --dir p released.json --first-index 9 --save-each each", "exits.0.state=saved")

	// A list that has only some of an order's exits gets the rest, on both routes.
	const saveTo = " --first-index 20 --save "
	for _, file := range []string{"direct.json", "drafted.json"} {
		s.script("pool exit --dir p " + first + saveTo + file + guardianOf("p"))
		s.script("pool exit --dir p "+second+" --first-index 21 --save "+file+guardianOf("p"), "error.code=conflict")
	}
	s.script("pool exit --dir p " + first + " " + second + saveTo + "direct.json" + guardianOf("p"))
	draft("rest.json", first+" "+second+saveTo+"drafted.json")
	s.script("pool apply --dir p rest.json")
	if list := s.read("direct.json"); strings.Count(list, "signature") != 2 || s.read("drafted.json") != list {
		t.Errorf("the lists are\n%s\nand\n%s", list, s.read("drafted.json"))
	}
}
