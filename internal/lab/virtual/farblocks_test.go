package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Each of the seven members leads first twice. Their round trips to a quorum differ by over 100 ms.
const farBlocksScenario = `
validators: 2
operators: 7
committee_sizes: {7: 1}
committees: 1
slots: 14
slots_per_epoch: 8
proposal_share: 1
block_kb: 16
blobs: 6
build_ms: 1100
network:
  rtt_ms: [[10, 100, 200, 270], [100, 10, 160, 220], [200, 160, 10, 280], [270, 220, 280, 10]]
  jitter_ms: 10
`

// The audit wants all of the blocks but one.
func TestFarCommitteesLandLargeBlocksBesideFaultyMembers(t *testing.T) {
	t.Parallel()
	for name, rest := range map[string]string{
		"deaf":              "events: [{at: 0, who: {ids: [1, 2]}, do: isolate, direction: in}]\nethereum_times: false",
		"dead, under Gloas": "events: [{at: 0, who: {ids: [1, 2]}, do: kill}]\ngloas_epoch: 0",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: farBlocksScenario + rest}, nil)
		})
	}
}
