package virtual_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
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
	tier.Quick(t)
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
	tier.Also(t, "virtual-scenarios", "-scenarios=scenarios/faults/*.yaml")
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

// markScenario marks the scenarios that show a bug which is still open.
func markScenario(t *testing.T, name string) {
	t.Helper()
	const fewPossible = `only \d+ of \d+ possible duties landed`
	switch name {
	case "all-restart-at-the-edge", "clocks-put-right", "dead-member-and-restart-at-the-edge",
		"dead-member-returns-without-finality", "pause-without-finality", "silent-member-and-restart-without-finality",
		"away-two-slots", "restart-as-finality-stops":
		known.Bug(t, "M14", fewPossible)
	case "reshuffle-early":
		known.Bug(t, "M15", fewPossible)
	}
}

// Each of these fails the audit itself, which excuses recoveries and reshuffles.
func TestFoundScenariosPassTheAudit(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"lagging-node-plans-alone", "leader-dies-after-go-ahead", "stalling-leaders-of-seven", "stalling-leaders-of-ten",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			markScenario(t, name)
			virtual.Run(t, virtual.Options{File: repository + "scenarios/found/" + name + ".yaml"}, nil)
		})
	}
}

// The audit excuses these misses. The brief's count of possible duties does not.
func TestFoundScenariosLandTheBriefsShare(t *testing.T) {
	t.Parallel()
	for _, file := range []string{
		"costs/away-two-slots", "costs/restart-as-finality-stops", "costs/cut-off-then-restart",
		"costs/empty-disk-before-the-edge",
	} {
		t.Run(path.Base(file), func(t *testing.T) {
			t.Parallel()
			markScenario(t, path.Base(file))
			report := virtual.Run(t, virtual.Options{File: repository + "scenarios/" + file + ".yaml"}, nil).Report
			if 100*report.LandedPossible < 99*report.Possible {
				t.Errorf("only %d of %d possible duties landed", report.LandedPossible, report.Possible)
			}
		})
	}
}

// The brief: with at most f faulty members and the rest connected, 99% of duties land.
// That is the count of possible duties, which excuses no recovery and no reshuffle.
func TestTheBriefsShareOfDutiesLands(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("../../../scenarios/brief/*.yaml")
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			markScenario(t, name)
			report := virtual.Run(t, virtual.Options{File: path}, nil).Report
			if 100*report.LandedPossible < 99*report.Possible {
				t.Errorf("only %d of %d possible duties landed", report.LandedPossible, report.Possible)
			}
		})
	}
}

func TestNoCommitteeVotesAPayloadAbsentThatEveryNodeHas(t *testing.T) {
	t.Parallel()
	options := virtual.Options{File: "../../../scenarios/found/gloas-payload-voted-absent.yaml"}
	gloas := virtual.Run(t, options, nil).Report.Gloas
	if gloas.WrongStatuses > 0 {
		t.Errorf("%d of %d votes give a payload the wrong status", gloas.WrongStatuses, gloas.StatusVotes)
	}
}

// docs/operator.md: an operator that comes back in the epoch in which it left, with its disk, signs again within two slots,
// whether or not the chain finalises.
func TestAnAdoptedPlanOutlastsAnOrdinaryStop(t *testing.T) {
	t.Parallel()
	const scenario = `
slots: 128
validators: 32
proposal_share: 0
events:
  - {at: 1, do: no_finality}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(63.9)
		n.Operator(1).Restart(3 * time.Second) // over the epoch's edge, so it adopts the others' plans
		n.RunTo(69.9)
		n.Operator(2).Kill() // from here on, every signature needs operator 1
		n.ExpectAllLanded(70, 76)
		n.StopAndStart(time.Second, n.Operator(1))
		n.ExpectAllLanded(80, 128)
	})
}

// No member is faulty. All nodes name an older source for an epoch's first three slots, and then follow one reorg.
func TestASourceThatRisesInMidEpochCostsFewAttestations(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M15", `duties of slots 68 to 95 landed, want all`)
	options := virtual.Options{
		Scenario: "slots: 96\nvalidators: 32\nproposal_share: 0",
		Allow:    []audit.Rule{audit.WrongSource, audit.Liveness}, // the record knows only the later source
	}
	older := virtual.Edit("/validator/attestation_data", func(answer virtual.Object) {
		source := answer["data"].(virtual.Object)["source"].(virtual.Object)
		epoch, _ := strconv.Atoi(source["epoch"].(string))
		source["epoch"] = fmt.Sprint(epoch - 1)
	})
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(63.9)
		var ends []func()
		for _, o := range n.Operators() {
			ends = append(ends, o.Nodes[0].Use(older))
		}
		n.RunTo(66.9)
		for _, end := range ends {
			end()
		}
		n.ExpectAllLanded(68, 96)
	})
}

// One member's node offers aggregates whose summed signature is false. The audit wants 99% of the aggregates.
func TestOneMemberCannotSpoilAggregates(t *testing.T) {
	t.Parallel()
	const scenario = `
slots_per_epoch: 8
validators: 16
proposal_share: 0
aggregation: true
committee_length: 20`
	forge := virtual.Edit("/validator/aggregate_attestation", func(answer virtual.Object) {
		answer["data"].(virtual.Object)["signature"] = "0xc0" + strings.Repeat("00", 95)
	})
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.Operator(1).Nodes[0].Use(forge)
		end := n.Operator(1).CountAsFaulty()
		n.RunTo(64)
		end()
	})
}
