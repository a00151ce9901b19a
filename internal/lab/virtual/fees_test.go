package virtual_test

import (
	"encoding/json"
	"flag"
	"maps"
	"net/http"
	"os"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

var feesLoad = flag.String("fees-load", "slots: 96",
	"keys that replace those of take-fees.yaml in TestNoLeaderTakesTheFees")

func TestNoLeaderTakesTheFees(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile(repository + "scenarios/take-fees.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var keys, replaced map[string]any
	if err := yaml.Unmarshal(file, &keys); err != nil {
		t.Fatal(err)
	}
	if err := yaml.Unmarshal([]byte("{"+*feesLoad+"}"), &replaced); err != nil {
		t.Fatal(err)
	}
	keys["proposal_share"] = 1 // as in a file, and not as in virtual's defaults
	maps.Copy(keys, replaced)
	text, _ := yaml.Marshal(keys)

	report := virtual.Run(t, virtual.Options{Scenario: string(text)}, nil).Report
	latency, _ := json.Marshal(report.ProposalLatency)
	t.Logf("%d of %d proposals landed; %s; latency %s",
		report.LandedProposals, report.Proposals, report.Gloas.Fees(), latency)
	if report.Proposals == 0 || 1000*report.LandedProposals < 995*report.Proposals {
		t.Error("fewer than 99.5% of the proposals landed")
	}
}

// Four fifths of a bid are under the least bid, so a bid reaches it only with its builder's payment.
const trustedPayments = `{gloas_epoch: 0, slots: 6, proposal_share: 1, build_ms: 300, builder_share: 1,
bid_gwei: [100000000, 100000000], bid_spread: 0.01, unenforced_share: 0.2, min_bid_gwei: 90000000,
network: {rtt_ms: [[10, 40], [40, 10]]}, events: [{at: 0, who: {ids: [2]}, do: kill}]}`

func TestBidsLandThroughNodesThatCannotListTheBuilders(t *testing.T) {
	t.Parallel()
	noList := virtual.On("/head/builders", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		http.NotFound(w, r)
	})
	report := virtual.Run(t, virtual.Options{Scenario: trustedPayments}, func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[0].Use(noList)
		}
	}).Report
	if report.LandedProposals != report.Proposals || report.Gloas.BuilderBlocks == 0 {
		t.Errorf("%d of %d blocks landed: %s", report.LandedProposals, report.Proposals, report.Gloas.Fees())
	}
	latency, _ := json.Marshal(report.ProposalLatency)
	t.Logf("latency %s", latency)
}
