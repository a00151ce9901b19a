package virtual_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime/metrics"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// The first node is healthy, and takes 400 ms over a block. So the fallback is asked too. It answers with 70 KB of gzip:
// a block in JSON with ten million empty transactions. docs/operator.md has an operator's memory limit allow for 280 MiB.
func TestASparesBlockCannotExhaustOurMemory(t *testing.T) {
	var peak atomic.Uint64
	go func() { // outside the bubble, where time passes while we compute
		sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			metrics.Read(sample)
			peak.Store(max(peak.Load(), sample[0].Value.Uint64()))
		}
	}()
	bloat := virtual.On("/validator/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		r.Header.Set("Accept", "application/json")
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, r)
		head, tail, _ := bytes.Cut(answer.Body.Bytes(), []byte(`"transactions":[`))
		w.Header().Set("Eth-Consensus-Version", "fulu")
		w.Header().Set("Content-Encoding", "gzip")
		zipped := gzip.NewWriter(w)
		_, _ = zipped.Write(append(head, `"transactions":[`...))
		for range 9_700 {
			_, _ = zipped.Write([]byte(strings.Repeat(`"0x",`, 1000)))
		}
		_, _ = zipped.Write(append([]byte(`"0x"`), tail[bytes.IndexByte(tail, ']'):]...))
		_ = zipped.Close()
	})
	options := virtual.Options{Scenario: "{slots: 1, proposal_share: 1}", Nodes: 2}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		o.Nodes[0].Use(virtual.On("/validator/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			time.Sleep(400 * time.Millisecond)
			next.ServeHTTP(w, r)
		}))
		o.Nodes[1].Use(bloat)
		peak.Store(0)
	})
	t.Logf("the heap of the whole run reached %d MiB", peak.Load()>>20)
	if peak.Load() > 280<<20 {
		t.Fail()
	}
}

// A Date header is cut to the second, so the answer must not depend on when in a second the reload comes.
func TestAReloadJudgesASparesClockAtEveryPhaseOfASecond(t *testing.T) {
	t.Parallel()
	for ms, refused := range map[time.Duration]bool{1020: true, 1900: true, -2050: true, 600: false, -600: false} {
		t.Run(fmt.Sprint(int(ms)), func(t *testing.T) {
			virtual.Run(t, virtual.Options{Scenario: "slots: 8", Allow: mayMissDuties}, func(n *virtual.Network) {
				o := n.Operator(1)
				fallback := o.AddNode()
				fallback.SetClock(ms * time.Millisecond)
				for phase := range 5 {
					o.Configure(func(c *operator.Config) { c.Beacon = c.Beacon[:1] })
					n.RunTo(float64(1 + phase))
					must(o.Reload())
					o.Configure(func(c *operator.Config) { c.Beacon = append(c.Beacon, fallback.URL) })
					n.RunFor(time.Duration(phase) * 210 * time.Millisecond)
					if _, err := o.Reload(); (err != nil) != refused {
						n.T.Errorf("at phase %d: %v", phase, err)
					}
				}
			})
		})
	}
}

// docs/safety.md: "Of a fallback, nothing, while the first node is healthy. Its wrong answers then cost no duty."

// takes has a node need some time for the requests whose paths contain a text.
func takes(path string, d time.Duration) virtual.Middleware {
	return virtual.On(path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		time.Sleep(d)
		next.ServeHTTP(w, r)
	})
}

// The first node takes 200 ms to import a block. The fallback answers 200 to blocks and envelopes, and drops them.
func TestASpareThatSwallowsBlocksCostsNoEnvelope(t *testing.T) {
	t.Parallel()
	const scenario = `{gloas_epoch: 0, slots: 8, own_blocks: true, proposal_share: 1, build_ms: 300}`
	swallow := func(path string) virtual.Middleware {
		return virtual.On(path, func(http.ResponseWriter, *http.Request, http.Handler) {})
	}
	for _, nodes := range []int{1, 2} {
		t.Run(fmt.Sprint("nodes=", nodes), func(t *testing.T) {
			options := virtual.Options{Scenario: scenario, Nodes: nodes, Allow: mayMissDuties}
			report := virtual.Run(t, options, func(n *virtual.Network) {
				for _, o := range n.Operators() {
					o.Nodes[0].Use(takes("/v2/beacon/blocks", 200*time.Millisecond))
					for _, fallback := range o.Nodes[1:] {
						fallback.Use(swallow("/v2/beacon/blocks"))
						fallback.Use(swallow("/execution_payload_envelopes"))
					}
				}
			}).Report
			if envelopes := report.Gloas.Envelopes; envelopes.Owed == 0 || envelopes.Landed < envelopes.Owed {
				t.Errorf("%d of %d envelopes landed", envelopes.Landed, envelopes.Owed)
			}
		})
	}
}

// The first node takes 400 ms to list the builders, which is a look into its state. The fallback lists none.
func TestASpareThatListsNoBuildersCostsNoBlock(t *testing.T) {
	t.Parallel()
	const scenario = `{gloas_epoch: 0, slots: 8, own_blocks: true, proposal_share: 1, build_ms: 500,
builder_share: 1, bid_spread: 0.01}`
	for _, nodes := range []int{1, 2} {
		t.Run(fmt.Sprint("nodes=", nodes), func(t *testing.T) {
			options := virtual.Options{Scenario: scenario, Nodes: nodes, Allow: mayMissDuties}
			report := virtual.Run(t, options, func(n *virtual.Network) {
				for _, o := range n.Operators() {
					o.Nodes[0].Use(takes("/head/builders", 400*time.Millisecond))
					for _, fallback := range o.Nodes[1:] {
						fallback.Use(virtual.Edit("/head/builders", func(answer virtual.Object) { answer["data"] = []any{} }))
					}
				}
			}).Report
			if report.Proposals == 0 || report.LandedProposals < report.Proposals {
				t.Errorf("%d of %d blocks landed", report.LandedProposals, report.Proposals)
			}
		})
	}
}

// The operators start after the execution clients have gone, so they have never heard their nodes deny it.
func TestASpareServesAnOperatorThatStartsWithoutAnExecutionClient(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 24, slots_per_epoch: 4, validators: 8, proposal_share: 0, dialects: [lighthouse]}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			o.Kill()
			stick(n, o.Nodes[0], n.Slot(2))
			sayExecutionOffline(o.Nodes[0])
			o.Start()
		}
		n.ExpectAllLanded(12, 23)
	})
}

// The operator's node is replaced by Prysm, which says el_offline while all is well.
func TestANewClientIsNotTakenForOneThatLostItsExecutionClient(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 8, slots_per_epoch: 4, validators: 4, proposal_share: 0, dialects: [lighthouse]}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(2.9)
		node := n.Operator(1).Nodes[0]
		node.Stop()
		node.Use(answerWith("/node/version", http.StatusOK, `{"data":{"version":"Prysm/v7.5.0"}}`))
		sayExecutionOffline(node)
		node.Start()
		n.RunTo(6.5)
		if concern, has := concernOf(n.Operator(1), "node_unusable"); has {
			n.T.Error(concern.Text)
		}
	})
}

// hideHeze has a node answer as one that was never upgraded for Heze, which begins in a slot.
func hideHeze(n *virtual.Network, node *virtual.Node, slot int) {
	heze := n.Chain.ForkAt(n.Chain.EpochOf(n.Slot(slot))).Version.String()
	node.Use(virtual.Edit("/fork_schedule", func(answer virtual.Object) {
		answer["data"] = slices.DeleteFunc(answer["data"].([]any), func(fork any) bool {
			return fork.(virtual.Object)["current_version"] == heze
		})
	}))
	node.Use(virtual.Edit("/config/spec", func(answer virtual.Object) { delete(dataOf(answer), "HEZE_FORK_EPOCH") }))
}

// Two members' first nodes were never upgraded, and so take no block from Heze on. Their fallback nodes were.
func TestAnUpgradedSpareCarriesItsOperatorIntoHeze(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 24, slots_per_epoch: 4, validators: 8, gloas_epoch: 0, heze_epoch: 2, proposal_share: 0.3, block_kb: 4}`
	options := virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators(1, 2) {
			hideHeze(n, o.Nodes[0], 8)
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(7.9)
		for _, o := range n.Operators(1, 2) {
			stick(n, o.Nodes[0], n.Slot(7))
		}
		n.ExpectAllLanded(0, 7)
		n.ExpectAllLanded(12, 23)
		if concern, _ := concernOf(n.Operator(1), "node_forks_differ"); concern.Node == "" ||
			!strings.HasSuffix(n.Operator(1).Nodes[0].URL, concern.Node) {
			n.T.Errorf("%q", n.Operator(1).Status().ConcernLines())
		}
	})
}

// Every fallback dates Heze, and claims a head under it. The chain stays at Gloas.
func TestASparesFalseDateForHezeCostsNothing(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 16, slots_per_epoch: 4, validators: 8, gloas_epoch: 0, proposal_share: 0.3, block_kb: 4}"
	options := virtual.Options{Scenario: scenario, Nodes: 2, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].Use(virtual.Edit("/config/spec", func(answer virtual.Object) {
				dataOf(answer)["HEZE_FORK_VERSION"] = "0x99000000"
				dataOf(answer)["HEZE_FORK_EPOCH"] = fmt.Sprint(n.Chain.EpochOf(n.Slot(4)))
			}))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(0, 15) })
}

// Nimbus lists no debts. The fallback says that every builder owes its whole stake.
func TestASparesDebtsCostNoBlock(t *testing.T) {
	t.Parallel()
	var debts []string
	for builder := range builders.Count {
		debts = append(debts, fmt.Sprintf(`{"builder_index":"%d","amount":"%d"}`, builder, builders.BalanceGwei))
	}
	const scenario = "{slots: 6, gloas_epoch: 0, bid_spread: 0.01, dialects: [nimbus], " + everySlotHasABid + "}"
	options := virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].Use(answerWith("builder_pending_withdrawals", http.StatusOK, `{"data":[`+strings.Join(debts, ",")+"]}"))
		}
	}}
	if report := virtual.Run(t, options, nil).Report; report.LandedProposals != 6 {
		t.Errorf("%d of 6 blocks landed", report.LandedProposals)
	}
}
