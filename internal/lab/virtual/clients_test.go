package virtual_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/doctor"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func answerWith(path string, status int, body string) virtual.Middleware {
	return virtual.On(path, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { http.Error(w, body, status) })
}

func concernOf(o *virtual.Operator, name monitor.ConcernName) (found monitor.Concern, has bool) {
	concerns := o.Status().Concerns()
	if i := slices.IndexFunc(concerns, func(c monitor.Concern) bool { return c.Name == name }); i >= 0 {
		return concerns[i], true
	}
	return found, false
}

func expectNoMisses(n *virtual.Network) {
	for _, o := range n.Operators() {
		if missed := o.Status().Total.Missed; missed > 0 {
			n.T.Errorf("operator %d counts %d misses: %s", o.ID, missed, o.Log())
		}
	}
}

// The audit holds every kind of duty to its deadline. With one member dead, each of the others is needed.
func TestACommitteeOnOneClientCrossesGloasWithEveryDuty(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 16, slots_per_epoch: 4, validators: 8, gloas_epoch: 1, ethereum_times: true, own_blocks: true,
proposal_share: 0.5, block_kb: 4, blobs: 1, preparation: true, builder_share: 0.4, payload_committee: 1, withheld_share: 0.5,
block_ms: [500, 1500], payload_ms: [200, 800], dialects: [%s], events: [{at: 10, who: {ids: [4]}, do: kill}]}`
	for _, client := range []string{"lighthouse", "teku", "nimbus", "prysm", "grandine"} {
		t.Run(client, func(t *testing.T) {
			t.Parallel()
			report := virtual.Run(t, virtual.Options{Scenario: fmt.Sprintf(scenario, client)}, func(n *virtual.Network) {
				n.RunTo(0)
				early := make(map[uint32]int) // how much each has logged before the chain began
				for _, o := range n.Operators() {
					early[o.ID] = len(o.Log())
				}
				n.RunTo(9.9)
				expectNoMisses(n)
				for _, o := range n.Operators() {
					if status := o.Status(); status.Counters.BeaconErrors > 0 || strings.Contains(o.Log()[early[o.ID]:], "trouble with") {
						n.T.Errorf("operator %d: %+v\n%s", o.ID, status.Counters, o.Log())
					}
				}
				n.ExpectAllLanded(0, 15)
			}).Report
			if votes, envelopes := report.Gloas.PayloadAttestations, report.Gloas.Envelopes; votes.Eligible == 0 ||
				votes.LandedEligible < votes.Eligible || envelopes.Eligible == 0 || envelopes.LandedEligible < envelopes.Eligible {
				t.Errorf("payload votes %+v, envelopes %+v", votes, envelopes)
			}
		})
	}
}

// The node takes each block and envelope, and answers with an error. It then has them, or else says that it has.
func TestWhatANodeHasAlreadyIsNoMiss(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ keys, answer string }{
		"it says so":         {"own_blocks: false", "BLOCK_ERROR_ALREADY_KNOWN"},
		"it has the block":   {"own_blocks: true", "no"},
		"it has the payload": {"own_blocks: true, gloas_epoch: 0", "no"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf("{slots: 4, validators: 4, proposal_share: 1, block_kb: 4, %s}", c.keys)
			options := virtual.Options{Scenario: scenario, Before: func(n *virtual.Network) {
				fail := func(w http.ResponseWriter, r *http.Request, next http.Handler) {
					if r.Method == http.MethodPost {
						w.WriteHeader(http.StatusInternalServerError)
						_, _ = io.WriteString(w, c.answer)
					}
					next.ServeHTTP(w, r)
				}
				for _, o := range n.Operators() {
					o.Nodes[0].Use(virtual.On("/v2/beacon/blocks", fail))
					o.Nodes[0].Use(virtual.On("/beacon/execution_payload_envelopes", fail))
				}
			}}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(4)
				expectNoMisses(n)
			})
		})
	}
}

func TestABlockThatANodeLacksIsAMiss(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 2, validators: 4, proposal_share: 1, block_kb: 4, own_blocks: true}"
	const equivocation = "proposal for this slot and proposer has already been seen"
	options := virtual.Options{Scenario: scenario, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[0].Use(answerWith("/v2/beacon/blocks", http.StatusBadRequest, equivocation))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		if total := n.Operator(1).Status().Total; total.Missed != 2 {
			n.T.Errorf("%+v", total)
		}
	})
}

// Every node answers 202 to its first envelope of each slot, and drops it, as Nimbus does until it has the block.
func TestAnEnvelopeThatWasOnlyPassedOnIsSentAgain(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 4, validators: 4, proposal_share: 1, block_kb: 4, blobs: 1, own_blocks: true, gloas_epoch: 0}"
	options := virtual.Options{Scenario: scenario, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			var dropped sync.Map
			o.Nodes[0].Use(virtual.On("/beacon/execution_payload_envelopes", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if _, again := dropped.LoadOrStore(int(n.Now()), true); again {
					next.ServeHTTP(w, r)
				} else {
					w.WriteHeader(http.StatusAccepted)
				}
			}))
		}
	}}
	if envelopes := virtual.Run(t, options, nil).Report.Gloas.Envelopes; envelopes.Landed != 4 {
		t.Errorf("%+v", envelopes)
	}
}

func TestANodeWithoutThePreferencesStillPaysThePool(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 20, slots_per_epoch: 4, validators: 4, proposal_share: 0.5, block_kb: 4, gloas_epoch: 0,
preparation: true, dialects: [lighthouse]}`
	options := virtual.Options{Scenario: scenario, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[0].Use(answerWith("/proposer_preferences", http.StatusOK, ""))
		}
	}}
	if report := virtual.Run(t, options, nil).Report; report.Proposals == 0 || report.LandedProposals < report.Proposals {
		t.Errorf("%d of %d blocks landed", report.LandedProposals, report.Proposals)
	}
}

func sayExecutionOffline(node *virtual.Node) {
	node.Use(virtual.Edit("/node/syncing", func(answer virtual.Object) { answer["data"].(virtual.Object)["el_offline"] = true }))
}

func TestASpareServesWhileTheFirstNodeHasNoExecutionClient(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 20, slots_per_epoch: 4, validators: 8, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			stick(n, o.Nodes[0], n.Slot(2))
			sayExecutionOffline(o.Nodes[0])
		}
		n.ExpectAllLanded(3, 19)
		concern, _ := concernOf(n.Operator(1), "node_unusable")
		if !strings.Contains(concern.Text, "execution client") || !n.Operator(1).Status().Ready {
			n.T.Errorf("%q", n.Operator(1).Status().ConcernLines())
		}
	})
}

func TestTheOnlyNodeIsUsedWithoutItsExecutionClient(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots: 6, slots_per_epoch: 4, validators: 4}"}, func(n *virtual.Network) {
		n.RunTo(0.9)
		for _, o := range n.Operators() {
			sayExecutionOffline(o.Nodes[0])
		}
		n.ExpectAllLanded(0, 5)
	})
}

func TestAFailingListOfDutiesIsNamedAndIsNoHalt(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 14, slots_per_epoch: 4, validators: 4, proposal_share: 0, gloas_epoch: 0, payload_committee: 1,
sync_committee: 1}`
	for path, list := range map[string]string{"proposer": "proposers", "sync": "sync committee", "ptc": "payload committees"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(0.9)
				for _, o := range n.Operators() {
					o.Nodes[0].Use(answerWith("/duties/"+path, http.StatusInternalServerError, "state not found"))
				}
				n.ExpectAllLanded(0, 12)
				n.RunTo(13.5)
				status := n.Operator(1).Status()
				if concern, _ := concernOf(n.Operator(1), "list_missing"); !strings.Contains(concern.Text, list) || status.Verdict != "NOT READY" {
					n.T.Errorf("%s: %q", status.Verdict, status.ConcernLines())
				}
				pool, node := n.Pool.Onlooker()
				defer func() { _ = pool.Close() }()
				report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
				named := slices.ContainsFunc(report.Findings, func(f watch.Finding) bool { return f.Cause == "list_missing" })
				if able, _ := report.CanSign(); able != 4 || !named {
					n.T.Errorf("pool status: %q, %+v", report.Headline, report.Findings)
				}
			})
		})
	}
}

const everySlotHasABid = "slots_per_epoch: 4, validators: 4, proposal_share: 1, block_kb: 4, builder_share: 1"

func TestEachBuilderIsToldOurCapOnItsPayment(t *testing.T) {
	t.Parallel()
	var told sync.Map
	var refused atomic.Int64
	options := virtual.Options{Scenario: "{slots: 4, gloas_epoch: 0, " + everySlotHasABid + "}", Before: func(n *virtual.Network) {
		n.Operator(1).Nodes[0].Use(virtual.On("/builder_preferences", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			var list []struct {
				URL  string
				Auth struct{ Message struct{ Slot string } }
				Cap  string `json:"max_execution_payment"`
			}
			if json.Unmarshal(bodyOf(r), &list) != nil || len(list) != 1 {
				refused.Add(1)
				return
			}
			told.Store(fmt.Sprint(list[0].URL, " ", list[0].Auth.Message.Slot), list[0].Cap)
			next.ServeHTTP(w, r)
		}))
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(3)
		for builder := range 3 {
			key := fmt.Sprintf("https://builder-%d.devnet.invalid %d", builder, n.Slot(3))
			if limit, _ := told.Load(key); limit != "18446744073709551615" {
				n.T.Errorf("%s was told %v", key, limit)
			}
		}
		if concern, has := concernOf(n.Operator(1), "node_lacks_builders"); has || refused.Load() > 0 {
			n.T.Errorf("%d bad requests; %+v", refused.Load(), concern)
		}
	})
}

// withoutBuilders has a node build every block itself, at once.
func withoutBuilders(node *virtual.Node) {
	node.Use(virtual.On("/validator/blocks/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		r.URL.RawQuery += "&builder_boost_factor=0"
		r.Body = io.NopCloser(bytes.NewReader([]byte(`{"min_bid":"0","builder_boost_factor":"0","builders":[]}`)))
		next.ServeHTTP(w, r)
	}))
}

// The other nodes take 600 ms longer, as they wait for their builders. Each member is the first leader once.
// The first slot of all has no preferences, and so no bid.
func TestTheBestBidWinsThoughSomeNodesHaveNoBuilder(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ size, withBuilders int }{{4, 1}, {4, 2}, {4, 3}, {7, 1}, {7, 3}} {
		t.Run(fmt.Sprint(c.withBuilders, "-of-", c.size), func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf(`{slots: %[3]d, operators: %[1]d, committee_sizes: {%[1]d: 1}, gloas_epoch: 0, ethereum_times: true,
build_ms: 50, network: {rtt_ms: [[10, 40], [40, 10]]}, %[2]s}`, c.size, everySlotHasABid, c.size+1)
			options := virtual.Options{Scenario: scenario, Before: func(n *virtual.Network) {
				for _, o := range n.Operators()[c.withBuilders:] {
					withoutBuilders(o.Nodes[0])
				}
				for _, o := range n.Operators()[:c.withBuilders] {
					o.Nodes[0].Use(virtual.On("/validator/blocks/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
						time.Sleep(600 * time.Millisecond)
						next.ServeHTTP(w, r)
					}))
				}
			}}
			report := virtual.Run(t, options, nil).Report
			t.Logf("latency %s", must(json.Marshal(report.ProposalLatency)))
			if report.Gloas.BuilderBlocks != c.size || report.LandedProposals != c.size+1 {
				t.Errorf("%d blocks landed, %d of them with a bid", report.LandedProposals, report.Gloas.BuilderBlocks)
			}
		})
	}
}

func TestANodeWithNoBuilderIsNamed(t *testing.T) {
	t.Parallel()
	const noBuilder = `{"code":400,"message":"Could not register block builder: builder endpoint not configured"}`
	for name, c := range map[string]struct{ fork, refuses string }{
		"it refuses registrations":       {"", "/register_validator"},
		"it cannot tell the builders":    {"gloas_epoch: 0,", "/builder_preferences"},
		"it says nothing, before Gloas":  {"", ""},
		"it says nothing, from Gloas on": {"gloas_epoch: 0,", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{Scenario: "{slots: 12, " + c.fork + everySlotHasABid + "}", Before: func(n *virtual.Network) {
				if node := n.Operator(1).Nodes[0]; c.refuses == "" {
					withoutBuilders(node)
				} else {
					node.Use(answerWith(c.refuses, http.StatusBadRequest, noBuilder))
				}
			}}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(10.5)
				for _, o := range n.Operators() {
					concern, has := concernOf(o, "node_lacks_builders")
					if has != (o.ID == 1) || has && !strings.HasSuffix(o.Nodes[0].URL, concern.Node) {
						n.T.Errorf("operator %d: %q", o.ID, o.Status().ConcernLines())
					}
				}
				findings := n.Operator(1).Doctor()
				if !slices.ContainsFunc(findings, func(f doctor.Finding) bool { return strings.Contains(fmt.Sprint(f), "builder") }) {
					n.T.Errorf("doctor finds %v", findings)
				}
			})
		})
	}
}

// Operator 1's node says that a bid is worth a hundred times as much, and forges it. No other member has such a bid.
func TestAFalseOfferHoldsBlocksUpOnlyOnce(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 9, gloas_epoch: 0, ethereum_times: true, bid_spread: 0, network: {rtt_ms: [[40]]}, " + everySlotHasABid + "}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		editBlocks(n.Operator(1), func(block *gloas.BeaconBlock) { block.Body.SignedExecutionPayloadBid.Message.Value *= 100 })
		n.RunTo(1.9)
		before := n.Operator(2).Status().Counters.Timeouts
		n.ExpectAllLanded(0, 8)
		// Operator 1 is the first leader in two of those slots, and is passed over.
		if rounds := n.Operator(2).Status().Counters.Timeouts - before; before == 0 || rounds > 2 {
			n.T.Errorf("%d rounds were given up in slot 1, and %d since", before, rounds)
		}
	})
}

// Only operator 1's node takes bids. The others' nodes know that every builder owes its whole stake.
func TestABidThatItsBuildersDebtsLeaveUncoveredIsRefused(t *testing.T) {
	t.Parallel()
	for list, form := range map[string]string{"builder_pending_payments": `{"withdrawal":%s}`, "builder_pending_withdrawals": "%s"} {
		var debts []string
		for builder := range builders.Count {
			debts = append(debts, fmt.Sprintf(form, fmt.Sprintf(`{"builder_index":"%d","amount":"%d"}`, builder, builders.BalanceGwei)))
		}
		options := virtual.Options{Scenario: "{slots: 5, gloas_epoch: 0, " + everySlotHasABid + "}", Allow: []audit.Rule{audit.LostFees}}
		options.Before = func(n *virtual.Network) {
			for _, o := range n.Operators(2, 3, 4) {
				withoutBuilders(o.Nodes[0])
				o.Nodes[0].Use(answerWith(list, http.StatusOK, `{"data":[`+strings.Join(debts, ",")+"]}"))
			}
		}
		if report := virtual.Run(t, options, nil).Report; report.LandedProposals != 5 || report.Gloas.BuilderBlocks != 0 {
			t.Errorf("%s: %d blocks landed, %d with a bid", list, report.LandedProposals, report.Gloas.BuilderBlocks)
		}
	}
}
