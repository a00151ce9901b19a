package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// nodeWithoutFinality returns the address of the shell's beacon node, with epoch 990 as the source of every vote.
func (s *shell) nodeWithoutFinality() string {
	target, err := url.Parse(s.beacon)
	s.must(err)
	source := regexp.MustCompile(`("(?:source|current_justified)":\{"epoch":)"\d+"`)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(answer *http.Response) error {
		defer answer.Body.Close() //nolint:errcheck // it was only read
		body, err := io.ReadAll(answer.Body)
		answer.Header.Del("Content-Length")
		answer.Body = io.NopCloser(bytes.NewReader(source.ReplaceAll(body, []byte(`$1"990"`))))
		return err
	}
	server := httptest.NewServer(proxy)
	s.Cleanup(server.Close)
	return server.URL
}

func TestWithoutFinalityAnOwnExportIsImportedOnlyIfConfirmed(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	record := s.newOperator("a")
	t.Setenv("SPLITKEY_BEACON", s.nodeWithoutFinality())
	s.writeHistory("signed.json", watermarks{{1}: {Source: 990, Target: 1000, Slot: 2000}}, record.Network)
	s.ok("slashing import --dir a signed.json", "forbids nothing from source epoch 990, target epoch 1000")
	s.ok("slashing export --dir a own.json", "1 validator")

	s.fails("slashing import --dir a own.json", "justified nothing after epoch 990")
	if s.ok("slashing export --dir a disk.json --disk-only", "1 validator"); s.read("disk.json") != s.read("signed.json") {
		t.Errorf("the refused history is in force: %s", s.read("disk.json"))
	}
	t.Setenv("SPLITKEY_BEACON", s.beacon)
	s.ok("slashing import --dir a own.json", "1 validator")
}
