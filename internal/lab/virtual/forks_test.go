package virtual_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestEveryDutyCrossesTheGloasForkWithALiarAndRestarts(t *testing.T) {
	t.Parallel()
	onBothKindsOfNode(t, "gloas.yaml", "", expectEveryKindLanded)
}

// onBothKindsOfNode runs a scenario, with some keys replaced, on the clients' dialects and on the lab's own.
// Only the lab's keep a slot's first payload vote, and refuse fee recipients under Gloas.
func onBothKindsOfNode(t *testing.T, file, replaced string, expect func(*testing.T, record.Report)) {
	for name, dialects := range map[string]string{"clients": "{}", "lab": "dialects: [distance, zero, caching]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var keys map[string]any
			for _, text := range []string{string(must(os.ReadFile(repository + "scenarios/" + file))), "{" + replaced + "}", dialects} {
				must(0, yaml.Unmarshal([]byte(text), &keys))
			}
			path := filepath.Join(t.TempDir(), file)
			must(0, os.WriteFile(path, must(yaml.Marshal(keys)), 0o600))
			expect(t, virtual.Run(t, virtual.Options{File: path}, nil).Report)
		})
	}
}

// expectEveryKindLanded lets no duty be missed, and no kind be absent. The audit lets a group of under 100 miss one.
func expectEveryKindLanded(t *testing.T, report record.Report) {
	t.Helper()
	gloas := report.Gloas
	for kind, group := range map[string]record.Group{
		"attestations and proposals": {Eligible: report.Eligible, LandedEligible: report.LandedEligible},
		"sync messages":              report.Extras.SyncMessages,
		"aggregates":                 report.Extras.Aggregates,
		"payload attestations":       gloas.PayloadAttestations,
		"proposer preferences":       gloas.Preferences,
		"builder auths":              gloas.BuilderAuths,
		"envelopes":                  gloas.Envelopes,
	} {
		if group.Eligible == 0 || group.LandedEligible < group.Eligible {
			t.Errorf("%d of %d eligible %s landed", group.LandedEligible, group.Eligible, kind)
		}
	}
	// Who contributes depends on the keys, so now and then nobody does.
	if sums := report.Extras.Contributions; sums.LandedEligible < sums.Eligible {
		t.Errorf("%d of %d eligible contributions landed", sums.LandedEligible, sums.Eligible)
	}
	if report.LiesTold == 0 || gloas.BuilderBlocks == 0 || gloas.StatusVotes == 0 {
		t.Errorf("the run tests too little: %d lies, and %+v", report.LiesTold, gloas)
	}
}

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

// An honest member's beacon node has not heard of Gloas, and is upgraded three slots after the fork.
// That may cost the member some duties. It must not make a liar of it, or take its seats.
func TestAMemberWhoseNodeIsUpgradedLateIsNoCheat(t *testing.T) {
	const scenario = `{operators: 5, validators: 16, slots: 34, slots_per_epoch: 8, gloas_epoch: 1, aggregation: true}`
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("late=", late), func(t *testing.T) {
			upgrade := func() {}
			options := virtual.Options{Scenario: scenario, Committee: []uint32{1, 2, 3, 4}, Allow: mayMissDuties}
			options.Before = func(n *virtual.Network) {
				if !late {
					return
				}
				gloas := n.Chain.ForkAt(n.Chain.EpochOf(n.Slot(8))).Version.String()
				node := n.Operator(1).Nodes[0]
				list := node.Use(virtual.Edit("/fork_schedule", func(answer virtual.Object) {
					answer["data"] = slices.DeleteFunc(answer["data"].([]any), func(fork any) bool {
						return fork.(virtual.Object)["current_version"] == gloas
					})
				}))
				date := node.Use(virtual.Edit("/config/spec", func(answer virtual.Object) {
					delete(answer["data"].(virtual.Object), "GLOAS_FORK_EPOCH")
				}))
				upgrade = func() { list(); date() }
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(1)
				together(func() {
					n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
						after := 16 * n.Chain.SlotLength
						rule := mandate.AutoReplacePolicy{Spares: []cluster.OperatorID{5}, After: after, Pause: time.Hour}
						return nil, p.SetRule(ctx, rule)
					})
				}, func() {
					node := n.Operator(1).Nodes[0]
					time.Sleep(time.Until(n.Chain.Start(n.Slot(11)).Add(-n.Chain.SlotLength / 100)))
					node.Stop()
					upgrade()
					node.Start()
				})

				n.RunTo(32.5) // the member has done every duty for two epochs
				reader, poolsNode := n.Pool.Onlooker()
				roster, err := watch.ReadRoster(n.T.Context(), reader)
				if err != nil {
					n.T.Fatal(err)
				}
				status, _ := watch.Look(n.T.Context(), roster, poolsNode, time.Second)
				_ = reader.Close()
				for _, finding := range status.Findings {
					if finding.Cause == "lying" {
						n.T.Errorf("the pool's status: %s: %s. %s", finding.Severity, finding.Cases[0].Text, finding.Fix)
					}
				}
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					if err := p.ReadLog(ctx); err != nil {
						return nil, err
					}
					suspects, err := autoreplace.Assess(must(p.Look(ctx)))
					if err != nil {
						return nil, err
					}
					return nil, autoreplace.Mend(ctx, p, suspects, func(line string) { n.T.Error(line) })
				})
			})
		})
	}
}
