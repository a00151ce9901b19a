package virtual_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// forksSent returns the forks that the requests to a path have named, at any node.
func forksSent(n *virtual.Network, path string) *sync.Map {
	var forks sync.Map
	for _, o := range n.Operators() {
		o.Nodes[0].Use(virtual.On(path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			forks.Store(r.Header.Get("Eth-Consensus-Version"), true)
			next.ServeHTTP(w, r)
		}))
	}
	return &forks
}

func TestEveryDutyCrossesGloasAndHezeWithALiarAndRestarts(t *testing.T) {
	t.Parallel()
	sent := map[string]*sync.Map{}
	options := virtual.Options{File: repository + "scenarios/heze.yaml", Before: func(n *virtual.Network) {
		for _, path := range []string{"/v2/beacon/blocks", "execution_payload_envelopes", "payload_attestations", "proposer_preferences"} {
			sent[path] = forksSent(n, path)
		}
	}}
	expectEveryKindLanded(t, virtual.Run(t, options, nil).Report)
	for path, forks := range sent {
		if _, found := forks.Load("heze"); !found {
			t.Errorf("nothing of Heze went to %s", path)
		}
	}
}

// Heze begins with Gloas here, so the chain goes from Fulu straight to it.
func TestHezeBlocksLandThroughNodesThatSpeakOnlyJSON(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `{validators: 8, operators: 4, committee_sizes: {4: 1}, slots: 16, slots_per_epoch: 4,
  gloas_epoch: 1, heze_epoch: 1, ethereum_times: true, own_blocks: true, proposal_share: 1, block_kb: 4, builder_share: 0.5}`}
	options.Before = func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.On("/eth/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if r.Header.Get("Content-Type") == "application/octet-stream" {
					http.Error(w, `{"code":415,"message":"send JSON"}`, http.StatusUnsupportedMediaType)
					return
				}
				r.Header.Set("Accept", "application/json")
				next.ServeHTTP(w, r)
			}))
		}
	}
	report := virtual.Run(t, options, nil).Report
	fees := report.Gloas
	if report.LandedProposals < report.Proposals || fees.BuilderBlocks == 0 ||
		fees.Envelopes.LandedEligible < max(fees.Envelopes.Eligible, 1) {
		t.Errorf("%d of %d blocks landed: %+v", report.LandedProposals, report.Proposals, fees)
	}
}
