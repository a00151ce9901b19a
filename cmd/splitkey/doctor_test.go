package main

import (
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestDoctorNamesEachFaultAndLeavesNothingBehind(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	const doctor = "doctor --quick --dir a --listen 127.0.0.1:0"
	s.fails(doctor, "--dir must name an operator's folder")
	s.fails(doctor, "make one with `splitkey init`")
	s.ok(initOperator("a"), "Made operator a")
	before, err := os.ReadDir("a")
	s.must(err)
	s.ok(doctor, "it serves no pool")
	s.ok(doctor+" --json", `{"check":"clock","verdict":"ok"`)
	s.ok(doctor+" --status-listen :9000", "open to all")
	s.ok(doctor+" --beacon BEACON --beacon http://127.0.0.1:1", "Another node serves meanwhile")
	s.refuses(doctor, []mistake{
		{"--beacon http://127.0.0.1:1", "Fix: Check the URL"},
		{"--deadline 1h", "slots last only"},
		{"--password-file nowhere", "Name the file"},
	})
	s.fails("status --dir a", "start it with `splitkey run`")

	taken, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	s.fails("doctor --dir a --listen "+taken.Addr().String(), "free the port")
	s.must(taken.Close())
	s.must(os.Chmod("a/keys.vault", 0o644))
	s.fails(doctor, "chmod 600 a/keys.vault")
	if after, _ := os.ReadDir("a"); len(after) != len(before) {
		t.Errorf("the folder held %v, and now %v", before, after)
	}
}

func TestDoctorWaitsForABlockAndNamesAProxyThatBuffers(t *testing.T) {
	tier.RealTime(t)
	s := newShellWithSlots(t, time.Second)
	node, err := url.Parse(s.beacon)
	s.must(err)
	direct := httputil.NewSingleHostReverseProxy(node)
	buffering := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/eth/v1/events" {
			<-r.Context().Done() // a few events fill no buffer
			return
		}
		direct.ServeHTTP(w, r)
	}))
	defer buffering.Close()

	s.ok(initOperator("a"), "")
	const doctor = "doctor --dir a --listen 127.0.0.1:0"
	s.ok(doctor, "announces its blocks promptly")
	s.ok(doctor+" --beacon "+buffering.URL, "proxy_buffering off")
}

// filesIn returns each file under a folder, with its mode, its time and its contents, and each folder.
func (s *shell) filesIn(dir string) map[string]string {
	files := map[string]string{}
	s.must(filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err != nil {
			return err
		}
		files[path] = info.Mode().String()
		if !info.IsDir() {
			files[path] += fmt.Sprint(info.ModTime(), s.read(path))
		}
		return nil
	}))
	return files
}

// giveStore puts an empty slashing store into an operator's folder.
func (s *shell) giveStore(dir string, owner slashing.Owner) {
	folder, err := disk.OS(filepath.Join(dir, operator.DataDir))
	s.must(err)
	store, err := slashing.Open(folder, owner)
	s.must(err)
	s.must(store.Close())
}

func TestDoctorFailsWhereverRunCannotStart(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	other := s.newOperator("other")
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	defer func() { s.must(taken.Close()) }()
	vault := func(dir string) string { return s.read(dir + "/keys.vault") }

	for _, c := range []struct {
		name  string
		harm  func(dir string)
		flags string
		want  string // from both commands
	}{
		{name: "wrong-password", flags: "--password-file second", want: "password"},
		{name: "long-password", flags: "--password-file long", want: "no password file",
			harm: func(string) { s.write("long", strings.Repeat("x", 2000)) }},
		{name: "damaged-vault", want: "damaged",
			harm: func(dir string) { s.write(dir+"/keys.vault", vault(dir)[:len(vault(dir))-9]) }},
		{name: "empty-vault", want: "does not begin as a vault does",
			harm: func(dir string) { s.write(dir+"/keys.vault", "") }},
		{name: "foreign-vault", want: "is not the record of the operator",
			harm: func(dir string) { s.write(dir+"/keys.vault", vault("other")) }},
		{name: "foreign-store", want: "store is of another operator", harm: func(dir string) {
			s.giveStore(dir, slashing.Owner{Network: other.Network.GenesisValidatorsRoot, Identity: other.Identity})
		}},
		{name: "foreign-network", want: "store is of another network",
			harm: func(dir string) { s.giveStore(dir, slashing.Owner{}) }},
		{name: "run-is-a-file", want: "is a file", harm: func(dir string) {
			s.must(os.RemoveAll(dir + "/run"))
			s.write(dir+"/run", "")
		}},
		{name: "data-is-a-file", want: "is a file", harm: func(dir string) { s.write(dir+"/data", "") }},
		{name: "status-port", flags: "--status-listen " + taken.Addr().String(), want: "address already in use"},
		{name: "locked", want: "another process", harm: func(dir string) {
			lock, err := operator.Lock(dir)
			s.must(err)
			t.Cleanup(func() { s.must(lock.Close()) })
		}},
	} {
		s.newOperator(c.name)
		if c.harm != nil {
			c.harm(c.name)
		}
		arguments := fmt.Sprintf(" --dir %s --listen 127.0.0.1:0 %s", c.name, c.flags)
		before := s.filesIn(c.name)
		if said := s.fails("doctor --quick"+arguments, c.want); strings.Contains(said, "Start it") {
			t.Errorf("%s: doctor says to start it:\n%s", c.name, said)
		}
		if !maps.Equal(before, s.filesIn(c.name)) {
			t.Errorf("%s: doctor changed the folder", c.name)
		}
		s.fails("run"+arguments, c.want)
	}
}

func TestDoctorNamesDamageThatRunSurvivesAndMendsNothing(t *testing.T) {
	s := newShell(t)
	record := s.newOperator("a")
	s.giveStore("a", slashing.Owner{Network: record.Network.GenesisValidatorsRoot, Identity: record.Identity})
	stores, err := filepath.Glob("a/data/*")
	s.must(err)
	s.write(stores[0], "")
	s.must(os.MkdirAll("a/pools", 0o700))
	s.write("a/pools/torn.json", "{")

	before := s.filesIn("a")
	const doctor = "doctor --quick --dir a --listen 127.0.0.1:0"
	s.ok(doctor, "slashing store is corrupt")
	s.ok(doctor, "torn.json")
	s.ok(doctor, "Start it")
	if !maps.Equal(before, s.filesIn("a")) {
		t.Error("doctor changed the folder")
	}
}
