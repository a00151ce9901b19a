package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// Three members are too slow. One of those lies, and the fourth hears nobody, so no member has over f accusers.
func TestACommitteeThatSignsNothingIsNotShownToSign(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 20, slots_per_epoch: 4, validators: 4, proposal_share: 0, events: [
		{at: 0, who: {ids: [3]}, do: lie, how: stall}, {at: 4.5, who: {ids: [1, 3, 4]}, do: slow, delay_ms: 9000}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.ExpectNoneLanded(8, 16)
		n.RunTo(16.8)
		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
		if able, _ := report.CanSign(); able > 0 {
			n.T.Errorf("pool status: %q, and %d validators can sign", report.Headline, able)
		}
	})
}

// A dead member is replaced, one validator after the other.
func TestNoMemberClaimsASetbackWhileADeadOneIsReplaced(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 40, slots_per_epoch: 4, operators: 5, validators: 3, events: [{at: 0.5, who: {ids: [4]}, do: kill}]}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Committee: []uint32{1, 2, 3, 4}}, func(n *virtual.Network) {
		for slot := 1; slot < 39; slot++ {
			n.RunTo(max(n.Now()+0.1, float64(slot)+0.8))
			for _, o := range n.Operators(1, 2, 3, 5) {
				if problems := o.Status().Problems; len(problems) > 0 {
					n.T.Errorf("in slot %d operator %d has the problems %+v", slot, o.ID, problems)
				}
			}
			if slot%5 == 1 && slot/5 < 3 {
				n.Pool.DieAtSwitch(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					return p.With(coordinator.Options{Without: []cluster.OperatorID{4}}).Move(ctx, n.Pool.Keys()[slot/5:][:1], []cluster.OperatorID{1, 2, 3, 5})
				})
			}
		}
	})
}
