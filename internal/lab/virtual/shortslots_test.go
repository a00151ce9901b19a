package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The sums have a second, of which the three live members share 320 ms. The audit wants 99% of them.
func TestSumsLandInShortSlotsWithADeadMemberAndClocksApart(t *testing.T) {
	t.Parallel()
	const scenario = `
seed: 5150
validators: 256
operators: 4
committee_sizes: {4: 1}
slots: 16
slot_ms: 4000
slots_per_epoch: 32
ethereum_times: false
deadline_ms: 3000
block_ms: [100, 500]
aggregation: true
committee_length: 64
sync_committee: 6
network:
  rtt_ms: [[4, 70], [70, 4]]
events:
  - {at: 0.8, who: {ids: [2]}, do: clock, offset_ms: 340}
  - {at: 0.8, who: {ids: [3]}, do: clock, offset_ms: -340}
  - {at: 2.9, who: {ids: [1]}, do: kill}
`
	virtual.Run(t, virtual.Options{Scenario: scenario}, nil)
}
