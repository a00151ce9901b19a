package main

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAChangeOfCustomersHoldsFromItsEpochOrFails(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	for _, name := range []string{"Zoe\u0308", "Zoe\u0308", "Zo\u00eb"} {
		s.ok("pool plan --dir p --validators 1 --batch one --customer "+name, "")
	}
	s.ok("pool create --dir p"+guardianOf("p"), "")
	s.ok("pool settings list --dir p", "Zo\u00eb")
	file, err := clusterfile.Load("p/cluster.json")
	s.must(err)
	give := func(name, flags string, want ...string) {
		t.Helper()
		s.write("v.csv", "pubkey,customer\n"+file.Validators[0].PublicKey.String()+","+name)
		s.script("pool settings apply v.csv --dir p --yes"+flags, want...)
	}
	give("Zoe\u0308", "", "changes.#=0")
	give("Bell", " --customers-from 20270101", "error.code=usage")
	give("Bell", "", "applied=true")
	give("Bell", " --customers-from 0", "error.code=conflict", "applied=false")
	for _, name := range []string{"other", "Bell", "Bell"} { // as that error advises
		give(name, " --customers-from 0", "applied=true")
	}
}
