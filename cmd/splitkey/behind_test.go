package main

import (
	"strings"
	"testing"
)

// No operator runs. By its own log, the folder would have nothing to do for any of these commands.
func TestNoCommandThatReachesNobodySucceeds(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	guardian := guardianOf("p")
	for _, command := range []string{
		"cancel --all" + guardian, "rule --withdraw" + guardian, "exit --all --yes" + guardian,
		"policy --builder=false" + guardian, "refresh --all" + guardian, "resize --all --size 4" + guardian,
		"free --all --one-node" + guardian, "top-up --all --amount 1" + guardian,
		"resume", "create", "discard", "policy", "withdrawal-address",
	} {
		said := s.fails("pool "+command+" --dir p", "f1 does not answer")
		if strings.Contains(said, "No mandate waits") || strings.Contains(said, "is left") {
			t.Errorf("pool %s says that there is nothing to do:\n%s", command, said)
		}
	}
}

// A draft of `pool exit --all` could lack validators, and `pool apply` takes a signed one with no witness.
func TestADraftFromALogThatMayBeBehindSaysSo(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	said := s.fails("pool policy --graffiti new --from-epoch 999999 --dir p", "splitkey pool sign")
	if !strings.Contains(said, "may be behind") {
		t.Errorf("it does not say that its log may be behind:\n%s", said)
	}
}
