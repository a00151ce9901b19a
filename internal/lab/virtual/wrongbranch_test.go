package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// The nodes of two members of four follow a branch of their own, which has new blocks. Nothing lands for four epochs.
func TestMembersOnAnotherBranchAreNotShownToSign(t *testing.T) {
	const scenario = "{slots: 44, slots_per_epoch: 8, validators: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			o.Nodes[0].Use(virtual.Edit("/attestation_data", func(answer virtual.Object) {
				data, other := dataOf(answer), duty.Root{0xb2}.String()
				data["beacon_block_root"] = other
				data["target"].(virtual.Object)["root"] = other
			}))
		}
		n.ExpectNoneLanded(8, 40)
		n.RunTo(40.9)

		if code, _ := n.Operator(1).Get("/readyz"); code == http.StatusOK {
			n.T.Error("/readyz answers 200")
		}
		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		report, _ := watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second)
		if report.Signing[watch.Safe] > 0 {
			n.T.Errorf("pool status: %q, with %d validators safe", report.Headline, report.Signing[watch.Safe])
		}
	})
}

var otherBranch = virtual.Edit("/attestation_data", func(answer virtual.Object) {
	data, other := dataOf(answer), duty.Root{0xb2}.String()
	data["beacon_block_root"] = other
	data["target"].(virtual.Object)["root"] = other
})

// One member's node is on another branch for three epochs. Only that member is in doubt, and only for so long.
func TestOneMemberOnAnotherBranchIsNotCountedOnUntilItIsBack(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 44, slots_per_epoch: 8, validators: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		expect := func(want watch.Signing, readiness int) {
			pool, node := n.Pool.Onlooker()
			defer func() { _ = pool.Close() }()
			report, _ := watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second)
			own, _ := n.Operator(1).Get("/readyz")
			peers, _ := n.Operator(2).Get("/readyz")
			if report.Signing[want] != 16 || own != readiness || peers != http.StatusOK {
				n.T.Errorf("pool status: %v, want all %s; /readyz answers %d, and %d at a peer", report.Signing, want, own, peers)
			}
		}
		n.RunTo(2.9)
		end := n.Operator(1).Nodes[0].Use(otherBranch)
		n.RunTo(26.9)
		expect(watch.Brink, http.StatusServiceUnavailable)
		end()
		n.RunTo(36.9)
		expect(watch.Safe, http.StatusOK)
	})
}
