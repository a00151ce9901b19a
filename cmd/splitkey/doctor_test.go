package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"
)

func TestDoctorNamesEachFaultAndLeavesNothingBehind(t *testing.T) {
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
