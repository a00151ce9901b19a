package virtual_test

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

var feesLoad = flag.String("fees-load", "slots: 12, validators: 4, committees: 2",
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
