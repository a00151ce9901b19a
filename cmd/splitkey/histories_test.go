package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/interop"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// proxy returns the URL of a node that passes on to the chain whatever intercept does not answer.
func (s *shell) proxy(intercept func(http.ResponseWriter, *http.Request) (answered bool)) string {
	chain, err := url.Parse(s.beacon)
	s.must(err)
	passOn := httputil.NewSingleHostReverseProxy(chain)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			passOn.ServeHTTP(w, r)
		}
	}))
	s.Cleanup(server.Close)
	return server.URL
}

// importCommand makes a running pool and a keystore, and returns the command that imports that, less its history.
func (s *shell) importCommand() (string, *tbls.SecretKey) {
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	key, err := tbls.SecretKeyFromBytes(append(make([]byte, 31), 7))
	s.must(err)
	keystore, err := interop.KeystoreOf(key, "second"+secret)
	s.must(err)
	text, err := json.Marshal(keystore)
	s.must(err)
	s.write("keystore.json", string(text))
	return "pool import --dir p keystore.json --keystore-password-file second" + guardianOf("p"), key
}

func TestASecondImportSaysThatItChangesNoFeeRecipient(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	command, _ := s.importCommand()
	command += " --no-history --fee-recipient 0x"
	if said := s.run(command+strings.Repeat("22", 20), "Imported", false); strings.Contains(said, "NOT APPLIED") {
		t.Error(said)
	}
	s.ok(command+strings.Repeat("77", 20), "NOT APPLIED to 1 validator")
	s.ok(command+strings.Repeat("22", 20)+" --customer acme", "--customer was NOT APPLIED to 1 validator")
}

func TestAnImportHeedsEveryHistoryThatItIsGiven(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	command, key := s.importCommand()
	record, err := manifest.LoadOperatorRecord("a/record.json")
	s.must(err)
	// The chain began in epoch 1000.
	s.writeHistory("fuller.json", watermarks{key.PublicKey(): {Source: 999, Target: 1030}}, record.Network)
	s.writeHistory("older.json", watermarks{key.PublicKey(): {Source: 1, Target: 2}}, record.Network)
	s.ok(command+" --history fuller.json --history older.json", "to sign from epoch 103")
}

func TestAnExportKeepsWhatAnotherHasWrittenMeanwhile(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	record := s.newOperator("a")
	ours, theirs := tbls.PublicKey{1}, tbls.PublicKey{2}
	s.writeHistory("ours.json", watermarks{ours: {Target: 3}}, record.Network)
	s.ok("slashing import --dir a ours.json --yes", "1 validator")
	var once sync.Once
	node := s.proxy(func(http.ResponseWriter, *http.Request) bool {
		once.Do(func() { s.writeHistory("all.json", watermarks{theirs: {Source: 8000, Target: 9000}}, record.Network) })
		return false
	})
	s.write("a/config.yaml", strings.Replace(s.read("a/config.yaml"), s.beacon, node, 1))
	s.ok("slashing export --dir a all.json", "Wrote")
	got, err := cli.ReadHistory("all.json", record.Network)
	s.must(err)
	if len(got) != 2 || got[theirs].Target != 9000 {
		t.Errorf("exported %v", got)
	}
}

func TestASyncingNodeDoesNotDenyAnExitThatTheSpareTook(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	syncing := s.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		if r.URL.Path == "/eth/v1/node/syncing" {
			fmt.Fprint(w, `{"data":{"head_slot":"1","sync_distance":"1999","is_syncing":true,"is_optimistic":false}}`)
			return true
		}
		return false
	})
	spare := s.proxy(func(_ http.ResponseWriter, r *http.Request) bool { return r.Method == http.MethodPost })
	s.writeAnExit()
	s.ok("pool broadcast exits.json --yes --beacon "+syncing+" --beacon "+spare, "took 1 exit")
}

func TestSavedExitsGoThroughANodeThatHasNoSyncStatus(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	node := s.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/eth/v1/node/syncing" {
			w.WriteHeader(http.StatusForbidden)
			return true
		}
		return r.Method == http.MethodPost
	})
	s.writeAnExit()
	s.ok("pool broadcast exits.json --yes --beacon "+node, "took 1 exit")
}

func (s *shell) writeAnExit() {
	s.write("exits.json", `[{"message":{"epoch":"1","validator_index":"1"},"signature":"0x`+strings.Repeat("ab", 96)+`"}]`)
}
