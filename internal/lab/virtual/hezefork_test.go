package virtual_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/watch"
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

// Prysm names Gloas as the version of its payload attestation data under Heze too.
func TestACommitteeOnPrysmVotesOnPayloadsUnderHeze(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 8, slots_per_epoch: 4, validators: 4, gloas_epoch: 0, heze_epoch: 1, ethereum_times: true,
proposal_share: 0, payload_committee: 1, dialects: [prysm]}`
	votes := virtual.Run(t, virtual.Options{Scenario: scenario}, nil).Report.Gloas.PayloadAttestations
	if votes.Eligible == 0 || votes.LandedEligible < votes.Eligible {
		t.Errorf("%+v", votes)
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

func TestAForkThatTheBuildLacksIsToldAtOnceWithItsDate(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `{operators: 4, validators: 4, slots: 3, slots_per_epoch: 8, unknown_fork_epoch: 5000}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1.8)
		date := n.Chain.Start(n.Slot(5000 * 8)).UTC().Format(time.DateTime)
		overview, _ := n.Operator(1).Monitor().Overview(n.T.Context())
		if !strings.Contains(fmt.Sprint(overview.Warnings), date) {
			n.T.Errorf("the operator's warnings lack %s: %v", date, overview.Warnings)
		}
		reader, poolsNode := n.Pool.Onlooker()
		defer func() { _ = reader.Close() }()
		roster, err := watch.ReadRoster(n.T.Context(), reader)
		if err != nil {
			n.T.Fatal(err)
		}
		report, _ := watch.Look(n.T.Context(), roster, poolsNode, time.Second)
		for _, finding := range report.Findings {
			if finding.Cause == "fork_ahead" && len(finding.Cases) == 4 && strings.Contains(finding.Cases[0].Text, date) {
				return
			}
		}
		n.T.Errorf("the pool's findings lack %s: %+v", date, report.Findings)
	})
}
