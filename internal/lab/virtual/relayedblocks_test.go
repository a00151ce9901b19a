package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The whole committee is behind NAT, and has one forwarder left. Three copies of a block are far more than that forwarder's burst.
func TestBlocksThatOutlastARelaysBurstLand(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: `{operators: 6, validators: 5, slots_per_epoch: 4, slots: 3, slot_ms: 12000, proposal_share: 1,
			block_kb: 10000, blobs: 21}`,
		Committee: firstFour,
		Before: func(n *virtual.Network) {
			for _, member := range n.Operators(firstFour...) {
				member.SetNAT(true)
			}
		},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(5).Kill()
		n.ExpectAllLanded(0, 3)
	})
}
