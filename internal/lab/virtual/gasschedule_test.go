package virtual_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestPreferencesNameTheScheduledGasLimitWhateverANodeSays(t *testing.T) {
	t.Parallel()
	var told atomic.Int64
	options := virtual.Options{Scenario: `{validators: 8, operators: 4, committee_sizes: {4: 1}, slots: 16, slots_per_epoch: 8,
  gloas_epoch: 0, ethereum_times: true, own_blocks: true, proposal_share: 0.6, block_kb: 4}`}
	options.Before = func(n *virtual.Network) {
		n.Operators()[0].Nodes[0].Use(virtual.Edit("/config/spec", func(answer virtual.Object) {
			answer["data"].(virtual.Object)["GAS_LIMIT_SCHEDULE"] = []virtual.Object{{"EPOCH": "0", "GAS_LIMIT": "5000"}}
		}))
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.On("proposer_preferences", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				body := new(bytes.Buffer)
				_, _ = body.ReadFrom(r.Body)
				var list []struct{ Message map[string]string }
				_ = json.Unmarshal(body.Bytes(), &list)
				for _, p := range list {
					told.Add(1)
					if target := p.Message["target_gas_limit"]; target != "200000000" {
						t.Errorf("the preferences ask for %s gas", target)
					}
				}
				r.Body = io.NopCloser(body)
				next.ServeHTTP(w, r)
			}))
		}
	}
	virtual.Run(t, options, nil)
	if told.Load() == 0 {
		t.Error("no node was told of preferences")
	}
}
