package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// This file has the losses of duties that are known and open, and that other tests only put up with.

func TestALateRestartAtAHandoverCostsNoEpoch(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M942", `duties of slots \d+ to 47 landed, want all`)
	options := oneSpare()
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(4).Kill()
		n.RunTo(1)
		first := n.Pool.DieAtSwitch(replaceFour(5))
		runInto(n, first-1, -0.1)
		n.Operator(3).Kill()
		runInto(n, first-1, 3.5)
		n.Operator(3).Start()
		n.ExpectAllLanded(n.StartOf(first), 48)
	})
}

func TestAHealthyFallbackMakesUpForAStuckFirstNode(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M943", `duties of slots 16 to \d+ landed, want all`)
	const scenario = "{slots: 26, slots_per_epoch: 8, validators: 8, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			stick(n, o.Nodes[0], n.Slot(2))
		}
		n.ExpectAllLanded(16, 24)
	})
}

func TestALostDiskBesideADeadMemberCostsNoEpoch(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M14", `duties of slots 11 to \d+ landed, want all`)
	const scenario = `{slots: 18, slots_per_epoch: 8, validators: 8, proposal_share: 0, events: [
		{at: 2, who: {ids: [4]}, do: kill}, {at: 8.8, for: 0.2, who: {ids: [3]}, do: kill, disk: empty}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) { n.ExpectAllLanded(11, 16) })
}
