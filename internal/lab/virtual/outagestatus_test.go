package virtual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestALongOutageIsBlamedOnTheDeadAlone(t *testing.T) {
	t.Parallel()
	for seed, operators := range []int{5, 5, 6} {
		scenario := fmt.Sprintf("{seed: %d, operators: %d, validators: 8, committee_sizes: {4: 1}, slots_per_epoch: 4, slots: 32}", seed+1, operators)
		virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
			dead := []cluster.OperatorID{cluster.OperatorID(seed + 1), 5}
			n.RunTo(7.9)
			killAll(n, uint32(dead[0]), uint32(dead[1]))
			n.RunTo(28.9)
			pool, node := n.Pool.Onlooker()
			defer func() { _ = pool.Close() }()
			seen := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
			for _, v := range seen.Validators {
				blamesLiving := slices.ContainsFunc(v.Members, func(m watch.Member) bool { return m.Trouble != "" && !slices.Contains(dead, m.ID) })
				if v.Signing == watch.Unknown || (v.Signing == watch.Stopped) != (v.Vote == watch.VoteMissed) || blamesLiving {
					n.T.Errorf("with %v dead: %+v", dead, v)
				}
			}
		})
	}
}

func TestTheOpenChainShowsAMissedBlockAsMissed(t *testing.T) {
	t.Parallel()
	scenario := fmt.Sprintf("{validators: 4, slots_per_epoch: 4, slots: 28, proposal_share: 0.5, own_blocks: %v}", devnet.OpenChain{}.Plan().OwnBlocks)
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(3.9)
		killAll(n, 3, 4)
		n.RunTo(27)
		if blocks := n.Operator(1).Status().OnChain.Proposals; blocks.Missed == 0 {
			n.T.Errorf("no block counts as missed: %+v", blocks)
		}
	})
}

// The slow builder lets the page see a slot's block before ours has landed.
func TestOnAChainThatFillsEverySlotEachBlockIsJudgedAsTheChainHasBookedIt(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 4, slots_per_epoch: 4, slots: 36, proposal_share: 1, block_kb: 4, block_ms: [0, 0], build_ms: 500}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(0.02)
		get, stop := servePage(n)
		defer stop()
		n.RunTo(9.9)
		killAll(n, 3, 4)
		n.RunTo(17.9)
		startAll(n, 3, 4)
		n.RunTo(35)
		checkBlocksOfPage(n, get)
		missed := 0
		for _, v := range must(n.Lab.Books(n.T.Context(), epochAt(n, 0), epochAt(n, 24))).Validators {
			missed += v.Proposals.Owed - v.Proposals.Landed
		}
		if blocks := n.Operator(1).Status().OnChain.Proposals; missed < 8 || blocks.Missed != missed || blocks.Unjudged > 0 {
			n.T.Errorf("an operator counts %+v, and the chain %d as missed", blocks, missed)
		}
	})
}

func stopServingThePool(o *virtual.Operator) {
	for _, path := range manifest.Files(filepath.Join(o.Dir, operator.PoolsDir)) {
		must(0, os.Rename(path, path+logkeeper.StoppedSuffix))
	}
}

func TestAHiddenMemberKeepsItsForwardersAfterItStopsServing(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(1, 24)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(4)
		stopServingThePool(n.Operator(1))
		n.RunTo(12.7)
		expectLinks(n, 3, n.Operator(1))
		n.Operator(1).Restart(time.Second)
		n.RunTo(20)
		expectLinks(n, 3, n.Operator(1))
	})
}

func TestTheOnlyForwarderMayNotStopAfterItStopsServing(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(1, 12)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(4)
		stopServingThePool(n.Operator(5))
		n.RunTo(10)
		if advice := must(n.Operator(5).Monitor().CanStop(n.T.Context(), time.Hour)); advice.CanStop {
			n.T.Errorf("%+v", advice)
		}
	})
}
