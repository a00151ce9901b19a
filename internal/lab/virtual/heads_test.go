package virtual_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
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

// The two members whose first nodes reject the bad chain each have a spare that follows it.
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
		lines := strings.Join(n.Operator(3).Status().ConcernLines(), "\n")
		if !strings.Contains(lines, "rejects the chain") || !strings.Contains(lines, "Only if it is stuck") {
			n.T.Errorf("the status says:\n%s", lines)
		}
	})
	if result.Report.WrongTargets != 0 || result.Report.Landed == 0 {
		t.Error(result.Summary())
	}
}
