package main

import (
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tekuproxy"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

const tekusFlag = "--beacon-liveness-tracking-enabled"

// startTeku returns the URL of a proxy before the shell's chain.
func (s *shell) startTeku(options tekuproxy.Options) string {
	node, err := url.Parse(s.beacon)
	s.must(err)
	options.Node, options.Slot = node, func() duty.Slot { return 0 } // nobody attests here
	server := httptest.NewServer(tekuproxy.New(options))
	s.Cleanup(server.Close)
	return server.URL
}

// withToken returns the end of a URL that has a bearer token sent.
func (s *shell) withToken(token string) string {
	path := filepath.Join(s.TempDir(), "headers")
	s.write(path, "Authorization: Bearer "+token+"\n")
	return "#headers=" + path
}

func (s *shell) awaitLog(operator, text string) {
	s.Helper()
	for limit := time.Now().Add(time.Minute); !strings.Contains(s.read(operator+".log"), text); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			s.Fatalf("the log of %s does not say %q:\n%s", operator, text, s.read(operator+".log"))
		}
	}
}

// awaitStart waits until an operator has read the time from its node. The doctor rightly fails it before.
func (s *shell) awaitStart(operator string) {
	s.Helper()
	s.awaitLog(operator, "we sign from the next one on")
}

func TestEverybodyIsToldThatANodeRefusesLiveness(t *testing.T) {
	tier.Race(t)
	tier.RealTime(t)
	keystore, err := os.ReadFile(filepath.Join(vectors.Dir(t, "eip2335"), "test0.json"))
	s := newShellWithSlots(t, time.Second)
	s.must(err)
	direct, teku := s.beacon, s.startTeku(tekuproxy.Options{})
	s.beacon = teku
	s.runOperators("a", "b")
	s.beacon = teku + " --beacon " + direct
	s.runOperators("c", "d")
	s.formPool("p", "a", "b", "c", "d")
	for _, name := range []string{"a", "b", "c", "d"} {
		s.awaitLog(name, tekusFlag)
	}
	s.awaitStart("a")
	s.ok("doctor --quick --dir a", tekusFlag)
	s.ok("status --dir a", tekusFlag)

	s.write("keystore.json", string(keystore)) // an import leaves a note beside it
	s.write("keystore-password", "testpassword🔑")
	s.ok("pool import --dir p --no-history --keystore-password-file keystore-password keystore.json"+guardianOf("p"),
		"These members cannot run the doppelganger check: a, b. ")
	s.ok("pool import --dir p --no-history --keystore-password-file keystore-password keystore.json"+guardianOf("p"),
		"so the first vote may come in the next")
	s.ok("pool status --dir p", "1 validator: a cannot run the doppelganger check")
	s.ok("pool status --dir p", tekusFlag)
	s.ok("pool status --dir p", "something needs a look")
	s.ok("doctor --quick --dir c", "Another node answers them")
}

// The shell fails any command that prints the secret.
func TestEveryCommandReachesAHostedNode(t *testing.T) {
	tier.Race(t)
	tier.RealTime(t)
	s := newShellWithSlots(t, time.Second)
	hosted := s.startTeku(tekuproxy.Options{Liveness: true, Token: secret})
	s.fails(initOperator("x")+" --beacon "+hosted+" --beacon "+hosted+"#"+secret, "#headers=")
	s.beacon = hosted
	s.fails(initOperator("x"), "#headers=")

	s.beacon = hosted + s.withToken(secret)
	s.runOperators("a", "b", "c")
	wrong := hosted + s.withToken(secret+"-expired")
	s.beacon += " --beacon " + wrong
	s.runOperators("d")
	s.beacon = hosted + s.withToken(secret)
	s.formPool("p", "a", "b", "c", "d")
	s.awaitStart("a")
	s.ok("doctor --quick --dir a", "is in sync")
	s.ok("pool plan --dir p --validators 1", "")
	s.ok("pool create --dir p"+guardianOf("p"), "Made 1 validator")
	// The chain has answered that it does not know the key.
	s.fails("pool exit --dir p --all --yes"+guardianOf("p"), "1 of 1 validators are not done")

	s.awaitLog("d", "status 401")
	s.ok("doctor --quick --dir d", "status 401")
	s.ok("status --dir d --json", "status 401")
	s.fails("pool exit --dir p --all --yes --beacon "+wrong, "status 401")
	for _, path := range []string{"d.log", "d/config.yaml", "p/pool.yaml"} {
		if strings.Contains(s.read(path), "hunter2") {
			t.Errorf("%s has the token:\n%s", path, s.read(path))
		}
	}
}
