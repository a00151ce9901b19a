package main

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// deadNode names an execution node that does not answer.
const deadNode = " --execution http://127.0.0.1:1"

// By its own log, the folder would have nothing to do for any of these commands.
func TestNoCommandThatReachesNoExecutionNodeSucceeds(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	guardian := guardianOf("p")
	for _, command := range []string{
		"cancel --all" + guardian, "rule --withdraw" + guardian, "exit --all --yes" + guardian,
		"policy --builder=false" + guardian, "refresh --all" + guardian, "resize --all --size 4" + guardian,
		"free --all --one-node" + guardian, "top-up --all --amount 1" + guardian,
		"resume", "create", "discard", "policy", "withdrawal-address",
	} {
		said := s.fails("pool "+command+" --dir p"+deadNode, "execution node 127.0.0.1:1")
		if strings.Contains(said, "No mandate waits") || strings.Contains(said, "is left") {
			t.Errorf("pool %s says that there is nothing to do:\n%s", command, said)
		}
	}
}

// A draft of `pool exit --all` could lack validators, and `pool apply` takes a signed one with no record.
func TestADraftFromALogThatMayBeBehindSaysSo(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	s.ok("pool plan --dir p --validators 1", "")
	s.ok("pool create --dir p"+guardianOf("p"), "Made 1 validator")
	said := s.fails("pool exit --all --yes --dir p"+deadNode, "splitkey pool sign")
	if !strings.Contains(said, "may be behind") {
		t.Errorf("it does not say that its log may be behind:\n%s", said)
	}
}
