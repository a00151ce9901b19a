package virtual_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// poolsFinding does what `pool status` does. It returns one cause's finding or the zero one, and the command's error.
func poolsFinding(n *virtual.Network, cause watch.Cause) (watch.Finding, error) {
	pool, node := n.Pool.Onlooker()
	defer func() { _ = pool.Close() }()
	seen := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, 5*time.Second))
	for _, finding := range seen.Findings {
		if finding.Cause == cause {
			return finding, seen.Err()
		}
	}
	return watch.Finding{}, seen.Err()
}

func TestThePoolsStatusNamesTheCureForMembersInDoubt(t *testing.T) {
	t.Parallel()
	const events = "{at: 8, for: 26, do: execution_down, who: {ids: [1, 2]}}"
	options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 48, events: [" + events + "]}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(26)
		restartAll(n, 1, 2)
		n.RunTo(32.5)
		if f, err := poolsFinding(n, "uncleared"); err == nil || f.Stopped == 0 || !strings.Contains(f.Fix, "execution node") {
			n.T.Errorf("validators cannot sign, and the status (%v) does not name the node that ends that: %+v", err, f)
		}
		n.ExpectAllLanded(40, 48)
	})
}

func TestThePoolsStatusNamesMembersThatLackAPolicy(t *testing.T) {
	t.Parallel()
	const events = "{at: 1, for: 43, do: execution_down, who: {ids: [4]}}"
	virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 48, proposal_share: 0, events: [" + events + "]}"}, func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.Graffiti = "new" })
			return nil, err
		})
		n.RunTo(42)
		if f, _ := poolsFinding(n, "policy_lacking"); len(f.Cases) != 1 || !strings.Contains(f.Cases[0].Text, "operator-4") {
			n.T.Errorf("the status does not say that operator 4 lacks the policy: %+v", f)
		}
		n.RunTo(47)
		if f, _ := poolsFinding(n, "policy_lacking"); len(f.Cases) > 0 {
			n.T.Errorf("the status still says: %+v", f)
		}
	})
}
