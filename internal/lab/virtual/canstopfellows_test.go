package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

const oneValidator = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"

func TestAFellowThatHasLostItsNodeCountsForNoStop(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: oneValidator, Allow: mayMissDuties}, func(n *virtual.Network) {
		expectStopAdvice(n, 19.9, 20, true)
		n.Operator(4).Nodes[0].Stop()
		expectStopAdvice(n, 21.9, 32, false)
	})
}

func TestTheLastRelayOfACommitteeMayNotStop(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 24)
	options.Before, options.Allow = hideTheCommittee, mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		expect := func(at float64, canStop bool, signing watch.Signing) {
			n.RunTo(at)
			if advice := must(n.Operator(5).Monitor().CanStop(n.T.Context(), time.Hour)); advice.CanStop != canStop {
				n.T.Errorf("in slot %v: %+v", at, advice)
			}
			pool, node := n.Pool.Onlooker()
			defer func() { _ = pool.Close() }()
			report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
			if report.Signing[signing] != 8 {
				n.T.Errorf("in slot %v the pool finds %v", at, report.Signing)
			}
		}
		expect(12.5, true, watch.Safe)
		n.Operator(6).Kill()
		expect(14.5, false, watch.Brink)
		n.Operator(6).Start()
		expect(20.5, true, watch.Safe)
	})
}

// A line that is not needed is kept for two minutes, or ten slots.
func TestARetiredOperatorRelaysIfNobodyElseCan(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(1, 32)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, 5, 0)
		})
		n.ExpectAllLanded(0, 30)
		n.Pool.Do(refreshAll)
	})
}

// The open operators make short lines, to ask the hidden ones.
func TestOpenOperatorsAreNobodysDependents(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(4, 16)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		for at := 4.0; at < 16; at += 0.05 {
			n.RunTo(at)
			if names := n.Operator(5).Status().Reach.Dependents; len(names) > 0 {
				n.T.Fatalf("in slot %v the dependents are %v", at, names)
			}
		}
	})
}
