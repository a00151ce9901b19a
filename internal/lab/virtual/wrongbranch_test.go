package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// The nodes of two members of four follow a branch of their own, which has new blocks. Nothing lands for four epochs.
func TestMembersOnAnotherBranchAreNotShownToSign(t *testing.T) {
	known.Bug(t, "W33", `/readyz answers 200|validators safe`)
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
