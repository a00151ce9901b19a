package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestTheStatusFailsWhileNothingIsSignedThoughNoMemberFails(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.newOperator("a")
	running, err := operator.Lock("a")
	s.must(err)
	defer func() { s.must(running.Close()) }()
	answers := func(problems ...monitor.Concern) {
		var v monitor.Overview
		v.Validators, v.Problems = 2, problems
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(v)
		}))
		t.Cleanup(port.Close)
		s.write(filepath.Join("a", operator.StatusFile), `{"url":"`+port.URL+`"}`)
	}
	for _, command := range []string{"status --dir a", "status --dir a --json"} {
		answers()
		s.ok(command, "")
		answers(monitor.Concern{Name: "nothing_signed"})
		s.fails(command, "not ready: nothing_signed")
	}
}

func TestTheStatusPrintsEachVerdictOfTheStartCheck(t *testing.T) {
	rows := startCheckRows([]recovery.VerdictCount{{Verdict: "awaits 1 of 2 views", Validators: 1}, {Verdict: "passed by the keeper", Validators: 9}})
	if got := strings.Join(rows, "\n"); got != "Start check\tawaits 1 of 2 views: 1 validator\n\tpassed by the keeper: 9 validators" {
		t.Errorf("it prints %q", got)
	}
}

func TestAVouchIsRefusedWhileTheLogEndsAGeneration(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.newOperator("a")
	running, err := operator.Lock("a")
	s.must(err)
	defer func() { s.must(running.Close()) }()
	var v monitor.Overview
	v.Placed, v.InDoubt = true, 1
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(v) }))
	defer port.Close()
	s.write(filepath.Join("a", operator.StatusFile), `{"url":"`+port.URL+`"}`)
	s.fails("vouch --dir a", "THE DISK IS PROBABLY OLD")
}
