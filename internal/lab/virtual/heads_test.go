package virtual_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// requestTimes is when each operator has asked its node for attestation data, into the slot.
type requestTimes struct {
	mu         sync.Mutex
	byOperator map[uint32][]time.Duration
}

func watchRequests(n *virtual.Network) *requestTimes {
	times := &requestTimes{byOperator: map[uint32][]time.Duration{}}
	for _, o := range n.Operators() {
		o.Nodes[0].Use(virtual.On("/attestation_data", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			into := time.Since(n.Chain.Genesis) % n.Chain.SlotLength
			times.mu.Lock()
			times.byOperator[o.ID] = append(times.byOperator[o.ID], into)
			times.mu.Unlock()
			next.ServeHTTP(w, r)
		}))
	}
	return times
}

// expect wants an operator to have asked once in each of so many slots, at one moment of the slot.
func (times *requestTimes) expect(t *testing.T, id uint32, slots int, at time.Duration) {
	t.Helper()
	times.mu.Lock()
	defer times.mu.Unlock()
	got := times.byOperator[id]
	const tolerance = 2 * time.Millisecond // a request takes a moment, and the specification's third is 33.33%
	if len(got) != slots || slices.Min(got) < at-tolerance || slices.Max(got) > at+tolerance {
		t.Errorf("operator %d asked for attestation data at %v, want %d times at %v", id, got, slots, at)
	}
}

// A node may keep its first answer for the whole slot, for its other clients too.
func TestNobodyAsksForAttestationDataBeforeItsOwnBlock(t *testing.T) {
	t.Parallel()
	const scenario = `
validators: 32
slots: 8
block_ms: [1000, 1000]
dialects: [caching]
events:
  - {at: 0, who: {ids: [2, 3, 4]}, do: late_block, lag_ms: 300}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		times := watchRequests(n)
		n.ExpectAllLanded(0, 8)
		times.expect(n.T, 1, 8, time.Second)
		for id := uint32(2); id <= 4; id++ {
			times.expect(n.T, id, 8, 1300*time.Millisecond)
		}
	})
}

// Operator 1 has each block early. The others get it a moment after the wait's end, and must not wait for it.
func TestEachMemberTakesItsViewAtAThirdOfTheSlot(t *testing.T) {
	t.Parallel()
	const scenario = `
validators: 32
slots: 8
block_ms: [1000, 1000]
events:
  - {at: 0, who: {ids: [2, 3, 4]}, do: late_block, lag_ms: 3020}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		times := watchRequests(n)
		n.ExpectAllLanded(0, 8)
		for id := uint32(2); id <= 4; id++ {
			times.expect(n.T, id, 8, n.Chain.SlotLength/3)
		}
	})
}

// foundScenario returns a file of scenarios/found, with the format's own defaults in place of those of package virtual.
func foundScenario(t *testing.T, name string) virtual.Options {
	text, err := os.ReadFile("../../../scenarios/found/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return virtual.Options{Scenario: string(text) + "\nethereum_times: false\nproposal_share: 1\n"}
}

// Each member first sees the others' value while its own node still has the orphan for its target.
func TestTheSlotAfterAnOrphanedFirstBlockLands(t *testing.T) {
	t.Parallel()
	virtual.Run(t, foundScenario(t, "first-block-orphaned.yaml"), func(n *virtual.Network) {
		n.ExpectAllLanded(5, 6)
	})
}

// The audit refuses a vote for the bad target after an epoch's first slot.
func TestNodesThatRejectABadChainKeepItsTargetFromBeingSigned(t *testing.T) {
	t.Parallel()
	result := virtual.Run(t, foundScenario(t, "bad-chain.yaml"), nil)
	if result.Report.WrongTargets != 0 || result.Report.Landed == 0 {
		t.Error(result.Summary())
	}
}

// The two members whose first nodes reject the bad chain each have a fallback node that follows it.
func TestASpareOnABadChainDoesNotOutvoteANodeThatRejectsIt(t *testing.T) {
	t.Parallel()
	options := foundScenario(t, "bad-chain.yaml")
	options.Before = func(n *virtual.Network) {
		for _, o := range n.Operators(3, 4) {
			o.Configure(func(c *operator.Config) { c.Beacon = append(c.Beacon, n.Operator(1).Nodes[0].URL) })
		}
	}
	result := virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(14.9)
		if landed := n.Landed(9, 14).Landed; landed > 5 {
			n.T.Errorf("%d duties landed in five slots, want only their blocks", landed)
		}
		lines := strings.Join(n.Operator(3).Status().ConcernLines(), "\n")
		if !strings.Contains(lines, "rejects the chain") || !strings.Contains(lines, "Only if it is stuck") {
			n.T.Errorf("the status says:\n%s", lines)
		}
	})
	if result.Report.WrongTargets != 0 || result.Report.Landed == 0 {
		t.Error(result.Summary())
	}
}

var mainnetSeeds = flag.Int("mainnet-seeds", 1, "compare our heads with a plain client's on this many seeds")

// smallMainnet has the blocks, the nodes and the network of scenarios/mainnet.yaml.
// It has fewer validators and more slots, because a slot's committees mostly fare alike.
const smallMainnet = `
seed: %d
validators: 24
operators: 16
committee_sizes: {4: 5, 7: 1}
slots: 128
slots_per_epoch: 4
proposal_share: 0
block_ms: [1000, 3700]
first_block_ms: [3000, 4400]
import_spread_ms: 600
empty_share: 0.05
dialects: [caching, zero, caching, distance]
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
events:
  - {at: 0, who: {count: 1}, do: kill}`

func TestACommitteeNamesMoreRightHeadsThanAPlainClient(t *testing.T) {
	tier.Also(t, "heads", "-mainnet-seeds=20")
	var mu sync.Mutex
	var sum record.Report
	t.Run("seed", func(t *testing.T) {
		for seed := 1; seed <= *mainnetSeeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				report := virtual.Run(t, virtual.Options{Scenario: fmt.Sprintf(smallMainnet, seed)}, nil).Report
				latency, _ := json.Marshal(report.Latency)
				t.Logf("%s; latency %s", describeHeads(report), latency)
				mu.Lock()
				defer mu.Unlock()
				sum.Eligible += report.Eligible
				sum.LandedEligible += report.LandedEligible
				sum.RightHead += report.RightHead
				sum.PlainRightHead += report.PlainRightHead
			})
		}
	})
	t.Log("in all:", describeHeads(sum))
	if float64(sum.RightHead) < sum.PlainRightHead || 1000*sum.LandedEligible < 999*sum.Eligible {
		t.Error("want 99.9% of the eligible duties landed, and at least a plain client's right heads")
	}
}

func describeHeads(r record.Report) string {
	return fmt.Sprintf("%d of %d eligible duties landed; %d right heads, %.4f times a plain client's %.1f",
		r.LandedEligible, r.Eligible, r.RightHead, float64(r.RightHead)/r.PlainRightHead, r.PlainRightHead)
}

func countRequests(path string, requests *atomic.Int32) virtual.Middleware {
	return virtual.On(path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		requests.Add(1)
		next.ServeHTTP(w, r)
	})
}

// Each slot has one attester. In the second epoch, the first block and one other come too late for the votes.
// The votes then name the block before, which in an epoch's first slot is the wrong target too.
func TestAnOperatorCountsItsRightVotesAsTheChainLaterShows(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `
validators: 32
slots: 48
proposal_share: 0
events:
  - {at: 32, for: 1, who: {ids: [1, 2, 3, 4]}, do: late_block, lag_ms: 7000}
  - {at: 36, for: 1, who: {ids: [1, 2, 3, 4]}, do: late_block, lag_ms: 7000}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		var headers, data atomic.Int32
		o.Nodes[0].Use(countRequests("/headers/", &headers))
		o.Nodes[0].Use(countRequests("attestation_data", &data))
		n.RunTo(47.95)

		votes := o.Status().OnChain.Votes
		want := tracker.Votes{Judged: votes.Judged, RightHead: votes.Judged - 2, RightTarget: votes.Judged - 1}
		if votes != want || votes.Judged < 42 {
			n.T.Errorf("the votes are %+v, want %+v with at least 42 judged", votes, want)
		}
		if headers.Load() > 48 || data.Load() > 48 {
			n.T.Errorf("48 slots took %d requests for headers, and %d for data", headers.Load(), data.Load())
		}
	})
}

func TestAProposalThatTheChainLacksIsCounted(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `
slots: 20
proposal_share: 1
own_blocks: true
events:
  - {at: 4.9, for: 3, who: {ids: [3, 4]}, do: partition}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(19.95)
		o := n.Operator(1)
		if got := o.Status().OnChain.Proposals; got.Missed != 3 || got.Included < 11 {
			n.T.Errorf("three proposals were missed, and the status has %+v", got)
		}
		if !strings.Contains(o.Metrics(), `splitkey_proposals_total{outcome="missed"} 3`) {
			n.T.Error("the metrics do not count them")
		}
		if !strings.Contains(o.Log(), "the chain has no block") {
			n.T.Error("the log does not tell of them")
		}
	})
}
