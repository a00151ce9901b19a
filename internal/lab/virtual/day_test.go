package virtual_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

var epochs = flag.Int("epochs", 6, "how long TestSevenOperators runs, at least 6; a day is 225")

// sevenOperators is one committee of seven on three continents, with one Byzantine member. Every five epochs, each of
// five honest members is killed, and comes back with another kind of disk. The kills drift through the epoch's slots.
// No two overlap, so with the liar there are never more than f faulty members.
const sevenOperators = `
name: seven-operators
validators: 16
operators: 7
committee_sizes: {7: 1}
slots: %d
block_ms: [500, 3000]
dialects: [distance, zero]
network: {rtt_ms: [[10, 90, 160], [90, 10, 220], [160, 220, 10]], jitter_ms: 5}
events:
  - {at: 0, who: {ids: [7]}, do: lie, how: mixed}
  - {at: 9.31, every: 161.07, for: 2, who: {ids: [1]}, do: kill, disk: power_loss}
  - {at: 43.11, every: 161.07, for: 1, who: {ids: [2]}, do: kill, disk: stale, stale_slots: 40}
  - {at: 78.53, every: 161.07, for: 3, who: {ids: [3]}, do: kill, disk: empty}
  - {at: 110.05, every: 161.07, for: 4, who: {ids: [4]}, do: kill, graceful: true}
  - {at: 143.77, every: 161.07, for: 0.5, who: {ids: [5]}, do: kill, disk: corrupt}
  - {at: 44, every: 161.07, for: 4, who: {ids: [2]}, do: bait, with: surround}
  - {at: 82, every: 161.07, for: 4, who: {ids: [3]}, do: bait, with: double}
`

func TestSevenOperators(t *testing.T) {
	tier.Also(t, "day", "-epochs=225")
	t.Parallel()
	slots := 32 * *epochs
	options := virtual.Options{Scenario: fmt.Sprintf(sevenOperators, slots)}
	result := virtual.Run(t, options, func(n *virtual.Network) {
		// The resharing comes in the middle of the run, just after operator 2 is back with its old disk.
		n.RunTo(50 + 161.07*float64(slots/2/161))
		n.Pool.Do(refreshAll)
		n.RunTo(float64(slots))
		// The liar also cheats when it deals, and then gets no share. An old share waits for every new member's proof.
		liars := n.Operator(7).Shares().Validators
		erasures := 0
		for _, o := range n.Operators(1, 2, 3, 4, 5, 6) {
			vault := o.Shares()
			for key, shares := range vault.Validators.All {
				if shares.Newest().Generation != 1 || shares.Newest().Share == nil {
					n.T.Errorf("operator %d should hold the new share of %v", o.ID, key)
				}
				erased := len(shares.Generations) == 1
				if erased {
					erasures++
				}
				if provable := liars.Get(key).Newest().Share != nil; erased != provable {
					n.T.Errorf("operator %d has erased its old share of %v: %v, want %v", o.ID, key, erased, provable)
				}
				if _, limited := vault.Limit(sharedb.NameBefore(&shares.Newest().Sharing)); !limited {
					n.T.Errorf("operator %d has no limit for its old share of %v", o.ID, key)
				}
			}
		}
		if erasures == 0 {
			n.T.Error("no resharing reached every new member, so no erasure was checked")
		}
	})
	t.Logf("%d kills\n%s", len(result.Faults.Doing(scenario.Kill)), result.Summary())
	report := result.Report
	if report.LiesTold == 0 || report.BaitsServed == 0 || report.StorePartials == 0 {
		t.Error("the run told no lie, served no bait, or held no partial against a store")
	}
	if slices.ContainsFunc(result.Outcomes, func(o audit.Outcome) bool { return !o.Stressed && o.Eligible }) {
		t.Error("a duty had no faulty member, so the liar did not last")
	}
}
