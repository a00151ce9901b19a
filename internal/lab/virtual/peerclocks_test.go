package virtual_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// Operator 1 is restored in slot 8 with its clock and its node's five slots behind, so that it would own slots 4 to 11 again.
func TestAMemberWhoseClocksAreAllBehindPlansNoEpochThatItsPeersHadReached(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 4, slots: 20, slots_per_epoch: 4, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(2)
		image := o.BackUp()
		n.RunTo(8.5)
		o.Kill()
		o.RestoreAll(image)
		behind := -5 * n.Chain.SlotLength
		o.SetClock(behind)
		o.Nodes[0].SetClock(behind)
		hideBlocks(o.Nodes[0])
		o.Start()
		for slot, awaits := range []bool{true, true, false} {
			n.RunTo(float64(11 + 4*slot))
			n.RunFor(time.Second)
			// Its node shows no block, so it has no view for the epoch in which its peers put its start, and stays fenced.
			if s := o.Status(); !s.Placed || s.AwaitsPeerClocks != awaits || s.Fenced == 0 || s.Uncleared == 0 {
				n.T.Errorf("in slot %.0f its status is %+v", n.Now(), s.State.State)
			}
		}
	})
}

// The run's pool is older than its chain, so its definition has no genesis time. Operator 1 is restored in slot 8,
// and confirms one that is five slots late. Every wall clock is right.
func TestAMemberWithALateGenesisPlansNoEpochThatItsPeersHadReached(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 4, slots: 16, slots_per_epoch: 4, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(2)
		image := o.BackUp()
		n.RunTo(8.5)
		o.Kill()
		o.RestoreAll(image)
		spec := operator.LatestRecord(o.Dir, o.Shares()).ChainSpec()
		spec.GenesisTime += 5 * spec.SlotMS / 1000
		if err := operator.ConfirmChainSpec(o.Dir, o.Shares(), spec); err != nil {
			n.T.Fatal(err)
		}
		o.Nodes[0].Use(virtual.Edit("/genesis", func(answer virtual.Object) {
			answer["data"].(virtual.Object)["genesis_time"] = fmt.Sprint(spec.GenesisTime)
		}))
		hideBlocks(o.Nodes[0])
		o.CountAsFaulty()
		o.Start()
		for _, slot := range []float64{11.1, 15.1} {
			if n.RunTo(slot); !o.Status().Placed || !o.Status().AwaitsPeerClocks {
				n.T.Errorf("in slot %.0f its status is %+v", slot, o.Status().State.State)
			}
		}
	})
}

// hideBlocks keeps a node from showing a block of the future.
func hideBlocks(node *virtual.Node) {
	for _, path := range []string{"/events", "/headers"} {
		node.Use(virtual.On(path, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }))
	}
}
