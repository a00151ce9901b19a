package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/deposits"
)

func TestBroadcastListsEachValidatorOnce(t *testing.T) {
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
