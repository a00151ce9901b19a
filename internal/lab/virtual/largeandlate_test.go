package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The block comes as the wait ends, and four of the ten members that are left see it too late. One second remains.
const largeAndLate = `
operators: 13
committee_sizes: {13: 1}
validators: 8
proposal_share: 0
slots: 2
slots_per_epoch: 2
ethereum_times: false
slot_ms: 3000
deadline_ms: 2000
block_ms: [950, 1000]
network: {rtt_ms: [[250]]}
events:
  - {at: 0, who: {ids: [1, 2, 3]}, do: isolate}
  - {at: 0, who: {ids: [4, 6, 8, 10]}, do: late_block, lag_ms: 700}
`

func TestALargeFarCommitteeLandsASplitVoteInASecond(t *testing.T) {
	t.Parallel()
	for run := 0; run < 8 && !t.Failed(); run++ { // a run does not replay exactly, and now and then one lands
		virtual.Run(t, virtual.Options{Scenario: largeAndLate}, nil)
	}
}
