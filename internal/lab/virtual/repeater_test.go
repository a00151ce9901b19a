package virtual_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Member 4 is silent in the duties, so its committees with members 1 and 2 need the forwarded link between those.
func TestALiarThatRepeatsPacketsCostsACommitteeBehindNATNothing(t *testing.T) {
	t.Parallel()
	const scenario = `{operators: 5, validators: 32, slots_per_epoch: 8, slots: 12, events: [
		{at: 0, who: {ids: [4]}, do: lie, how: silent},
		{at: 0, who: {ids: [4]}, do: lie, how: repeat_packets}]}`
	hide := func(n *virtual.Network) {
		n.Operator(1).SetNAT(true)
		n.Operator(2).SetNAT(true)
	}
	virtual.Run(t, virtual.Options{Scenario: scenario, Before: hide}, func(n *virtual.Network) {
		n.ExpectAllLanded(0, 6)
		if forwarded := n.Operator(3).Status().Reach.Forwarded; forwarded < 10<<20 {
			t.Errorf("a forwarder has passed on only %d bytes, so there was no flood", forwarded)
		}
		n.RunTo(6.8)
		n.Operator(2).Restart(time.Second)
		n.ExpectAllLanded(9, 12)
	})
}
