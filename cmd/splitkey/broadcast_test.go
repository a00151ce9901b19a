package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/deposits"
)

func TestBroadcastListsEachValidatorOnce(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	node := s.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPost || !strings.HasSuffix(r.URL.Path, "/voluntary_exits") {
			return false
		}
		var exit deposits.Exit
		if json.NewDecoder(r.Body).Decode(&exit) != nil || exit.Signature[0] != 1 {
			http.Error(w, `{"code": 400, "message": "invalid signature"}`, http.StatusBadRequest)
		}
		return true
	})
	valid, void := deposits.Exit{Signature: tbls.Signature{1}}, deposits.Exit{Signature: tbls.Signature{2}}
	s.must(manifest.Save("exits.json", []deposits.Exit{void, valid, valid}))
	s.script("pool broadcast exits.json --yes --beacon "+node, "exits.#=1", "exits.0.state=sent")
	s.must(manifest.Save("exits.json", []deposits.Exit{void, void}))
	s.script("pool broadcast exits.json --yes --beacon "+node, "exits.#=1", "exits.0.state=refused", "error.code=incomplete")
}

func TestAnExitThatAFallbackMayHaveTakenIsNotCalledRefused(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	node := func(isSyncing bool, answer http.HandlerFunc) string {
		return " --beacon " + s.proxy(func(w http.ResponseWriter, r *http.Request) bool {
			switch {
			case isSyncing && strings.HasSuffix(r.URL.Path, "/node/syncing"):
				_, _ = io.WriteString(w, `{"data": {"head_slot": "0", "sync_distance": "9999", "is_syncing": true}}`)
			case r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/voluntary_exits"):
				answer(w, r)
			default:
				return false
			}
			return true
		})
	}
	with := func(status int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
	}
	late := node(true, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	s.must(manifest.Save("exits.json", []deposits.Exit{{Signature: tbls.Signature{1}}}))
	for _, status := range []int{http.StatusTooManyRequests, http.StatusBadRequest} {
		line := "pool broadcast exits.json --yes" + node(false, with(status))
		s.script(line+node(false, with(http.StatusOK)), "exits.0.state=unknown", "error.code=incomplete")
		s.script(line+late, "exits.0.state=unknown", "error.code=incomplete")
		s.script(line+node(false, with(http.StatusBadRequest)), "exits.0.state=refused", "error.code=incomplete")
	}
}
