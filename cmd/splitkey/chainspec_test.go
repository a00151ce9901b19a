package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// nodeWithGenesis returns the URL of a node that names another genesis, and is otherwise the shell's own.
func (s *shell) nodeWithGenesis(unixTime string, network duty.Network) string {
	target, err := url.Parse(s.beacon)
	s.must(err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("/eth/v1/beacon/genesis", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"data": map[string]any{
			"genesis_time":            unixTime,
			"genesis_validators_root": network.GenesisValidatorsRoot,
			"genesis_fork_version":    network.GenesisForkVersion,
		}})
	})
	server := httptest.NewServer(mux)
	s.Cleanup(server.Close)
	return server.URL
}

func TestAChainSpecIsNotTakenOnOneNodesWord(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	alice := s.newOperator("alice")
	fingerprint := manifest.Fingerprint(alice.Network, alice.ChainSpec())
	s.ok("chain-spec show BEACON", "chain spec "+fingerprint)
	liar := s.nodeWithGenesis("1700000000", alice.Network)
	var mainnet duty.Network
	s.must(mainnet.GenesisValidatorsRoot.UnmarshalText(
		[]byte("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95")))

	const initBob = "init --address 127.0.0.1:1 --capacity 5 --dir bob --name bob"
	s.refuses(initBob, []mistake{
		{"--beacon " + liar + " --chain-spec " + fingerprint, "genesis at 1700000000"},
		{"--beacon " + liar + " --beacon BEACON", "differ on the network or its chain spec"},
		{"--beacon " + s.nodeWithGenesis("1606824024", mainnet), "claims to be on mainnet"},
	})
	s.fails("doctor --dir alice --beacon "+liar, "it is not used: it has genesis at 1700000000")

	// Bob confirms the liar's word without looking. The pool has looked.
	s.ok(initBob+" --beacon "+liar, "This network is not built in")
	s.ok(s.initPool("pool")+" --chain-spec "+fingerprint, "chain spec          "+fingerprint)
	s.fails("serve --dir bob pool/definition.json", "a beacon node has misled one of them")
	s.fails("pool add --dir pool bob/record.json", "a beacon node has misled one of them")
	s.ok("chain-spec confirm --dir bob --beacon BEACON --chain-spec "+fingerprint, "Restart the operator")
	s.ok("serve --dir bob pool/definition.json", "")
	s.fails("pool add --dir pool bob/record.json", "this takes a mandate")
}

func TestANodesClockCannotCarryAnExportIntoTheFuture(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.newOperator("alice")
	target, err := url.Parse(s.beacon)
	s.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(answer *http.Response) error {
		answer.Header.Set("Date", time.Now().AddDate(1, 0, 0).UTC().Format(http.TimeFormat))
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	t.Setenv("SPLITKEY_BEACON", server.URL)
	s.fails("slashing export --dir alice history.json", "ahead of ours")
}

func TestFoldersWithNoChainSpecGetOne(t *testing.T) {
	s := newShell(t)
	record := s.newOperator("alice")
	spec := record.ChainSpec()
	password := vault.PasswordOf("password" + secret)
	db, err := operator.OpenShareDB("alice", password)
	s.must(err)
	record.ConfirmedSpec = duty.ChainSpec{}
	record, err = record.Sign(db.Contents().Identity)
	s.must(err)
	s.must(db.Update(func(c *sharedb.Contents) bool {
		c.Record = record
		return true
	}))
	s.must(manifest.Save("alice/record.json", record))

	s.fails("doctor --dir alice", "splitkey chain-spec confirm")
	s.fails("slashing export --dir alice history.json", "splitkey chain-spec confirm")

	fingerprint := manifest.Fingerprint(record.Network, spec)
	s.ok("chain-spec confirm --dir alice", "has chain spec "+fingerprint)
	s.ok("slashing export --dir alice history.json", "Wrote")

	s.ok("record --dir alice --capacity 9", "")
	record, err = manifest.LoadOperatorRecord("alice/record.json")
	if err != nil || record.ChainSpec() != spec {
		t.Errorf("a later record has the chain spec %+v; error: %v", record.ChainSpec(), err)
	}
}
