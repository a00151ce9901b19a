package virtual_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// expectStopAdvice asks operator 1 in each of some slots. The absence is so long that no epoch's edge speaks against it.
func expectStopAdvice(n *virtual.Network, from, until float64, want bool) {
	n.T.Helper()
	for at := from; at < until; at++ {
		n.RunTo(at)
		if advice := must(n.Operator(1).Monitor().CanStop(n.T.Context(), time.Hour)); advice.CanStop != want {
			n.T.Errorf("in slot %v: %+v", at, advice)
		}
	}
}

func refreshFirstKey(n *virtual.Network, without ...cluster.OperatorID) {
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.With(coordinator.Options{Without: without}).Refresh(ctx, n.Pool.Keys()[:1])
	})
}

func TestNoStopIsFreeBesideAMemberThatLacksOneShare(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		validators int
		brink      bool // the votes show which validator it is
	}{
		"it has a slot to itself": {4, true},
		"it shares its slot":      {12, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf("{slots: 72, slots_per_epoch: 4, validators: %d, proposal_share: 0}", c.validators)
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				expectStopAdvice(n, 4.8, 6, true)
				n.Operator(4).Kill()
				refreshFirstKey(n, 4)
				n.Operator(4).Start()
				expectStopAdvice(n, 21.8, 36, false)
				for at := 36.8; c.brink && at < 40; at++ {
					n.RunTo(at)
					warnings := n.Operator(1).Status().Warnings
					if !slices.ContainsFunc(warnings, func(c monitor.Concern) bool { return c.Name == "brink" }) {
						n.T.Errorf("in slot %v the warnings are %+v", at, warnings)
					}
				}
				refreshFirstKey(n)
				expectStopAdvice(n, 68.8, 71, true)
			})
		})
	}
}

func TestARestartedOperatorDoesNotTakeAnUnseenPeerForWell(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.Operator(4).Nodes[0].Stop()
		for _, at := range []float64{2.1, 18.1} {
			n.RunTo(at)
			n.Operator(1).Restart(time.Second)
			expectStopAdvice(n, at+0.7, at+15, false)
		}
	})
}

func TestAStopIsJudgedByTheCommitteeThatComesNext(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 32, slots_per_epoch: 4, operators: 5, validators: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Committee: []uint32{1, 2, 3, 4}}, func(n *virtual.Network) {
		expectStopAdvice(n, 4.8, 5, true)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{1, 2, 3, 5})
		})
		n.Operator(5).Kill()
		expectStopAdvice(n, 18.8, 31, false)
	})
}

func TestAFellowThatHasRestartedCountsOnlyOnceItIsSeenAgain(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		expectStopAdvice(n, 19.9, 20, true)
		n.Operator(4).Nodes[0].Stop()
		n.Operator(4).Restart(100 * time.Millisecond)
		expectStopAdvice(n, 20.8, 32, false)
	})
}

// The peer's new link comes up after its vote, and before we settle that duty at the slot's end.
func TestAFellowThatRestartsInTheSlotOfItsVoteCountsOnlyOnceItIsSeenAgain(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"
	for _, slot := range []float64{16, 17, 18, 19} { // the vote is in one of these
		virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
			n.RunTo(slot + 0.6)
			n.Operator(4).Nodes[0].Stop()
			n.Operator(4).Restart(100 * time.Millisecond)
			expectStopAdvice(n, 20.8, 32, false)
		})
	}
}
