package virtual_test

import (
	"encoding/json"
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

var scenarioFiles = flag.String("scenarios", "scenarios/faults/all-restart.yaml",
	"TestScenarioFiles runs the files that match this pattern, from the repository's root")

const repository = "../../../"

// withProcessFaults has each of the events that this package carries out itself, on each kind of disk.
const withProcessFaults = `
slots: 96
events:
  - {at: 4.2, for: 2, who: {ids: [1]}, do: kill, disk: power_loss}
  - {at: 12.2, for: 1, who: {ids: [2]}, do: kill, graceful: true}
  - {at: 20.2, for: 2, who: {ids: [3]}, do: pause}
  - {at: 40.2, for: 1, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 30}
  - {at: 50.2, for: 1, who: {ids: [2]}, do: kill, disk: empty}
  - {at: 70.2, for: 1, who: {ids: [3]}, do: kill, disk: corrupt}
  - {at: 80.2, for: 4, who: {ids: [4]}, do: twin}
`

func TestAScenariosEventsAreCarriedOut(t *testing.T) {
	t.Parallel()
	result := virtual.Run(t, virtual.Options{Scenario: withProcessFaults}, func(n *virtual.Network) {
		n.RunTo(5)
		if n.Operator(1).Running() {
			n.T.Error("operator 1 runs during its kill")
		}
		n.RunTo(96)
		for id, want := range map[uint32][]string{
			2: {"msg=stopped"},
			3: {"stood still", "set aside"},
			4: {"HOLDS OUR IDENTITY"},
		} {
			for _, text := range want {
				if !strings.Contains(n.Operator(id).Log(), text) {
					n.T.Errorf("operator %d never said %q", id, text)
				}
			}
		}
	})
	if len(result.Faults) != 7 || result.Report.StorePartials == 0 {
		t.Errorf("%d partials were held against a store, after the faults %v",
			result.Report.StorePartials, result.Faults)
	}
}

func TestScenarioFiles(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(repository + *scenarioFiles)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", *scenarioFiles, err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, event := range s.Events {
				if event.Do == scenario.Pin || event.How == "flood" {
					t.Skip("this scenario is about processor time, which virtual time leaves out")
				}
			}
			if s.RealPackets() || slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Move }) {
				t.Skip("only `devnet run` makes this scenario's network")
			}
			report := virtual.Run(t, virtual.Options{File: path}, nil).Report
			latency, _ := json.Marshal(report.Latency)
			t.Logf("%d of %d possible duties landed, %d with the right head; latency %s",
				report.LandedPossible, report.Possible, report.RightHead, latency)
			if gloas := report.Gloas; gloas != nil {
				votes := gloas.PayloadAttestations
				t.Logf("%d of %d eligible payload attestations landed, and %d could have on each member's own view",
					votes.LandedEligible, votes.Eligible, gloas.OwnViewLanded)
				t.Logf("Fees: %s", gloas.Fees())
			}
		})
	}
}
