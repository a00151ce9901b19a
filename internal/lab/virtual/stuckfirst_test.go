package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// A member keeps to the target of its first node, so a sound spare does not make up for a stuck one.
func TestMembersWhoseFirstNodesAreStuckAreNotReady(t *testing.T) {
	const scenario = "{slots: 44, slots_per_epoch: 8, validators: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			spare := o.AddNode()
			o.Configure(func(c *operator.Config) { c.Beacon = append(c.Beacon, spare.URL) })
			must(o.Reload())
			stick(n, o.Nodes[0], n.Slot(2))
		}
		n.ExpectNoneLanded(16, 40)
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
