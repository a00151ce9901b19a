package virtual_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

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
