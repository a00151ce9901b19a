package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Operator 1 has over 64 tasks in each slot. The liar's partials always come last.
func TestABusyCollectorFindsASlowLiarAndThenMakesOnePairingASlot(t *testing.T) {
	t.Parallel()
	const slots, scenario = 4, `{
validators: 360, operators: 14, operator_skew: 0.8, committee_sizes: {7: 1}, slots: 4, slots_per_epoch: 4, proposal_share: 0,
events: [{at: 0, who: {ids: [2]}, do: lie, how: bad_partial}, {at: 0, who: {ids: [2]}, do: slow, delay_ms: 35}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(0.9) // by which the liar is a suspect
		before := n.Operator(1).Status().Counters
		n.ExpectAllLanded(0, slots)
		after := n.Operator(1).Status().Counters
		if pairings, duties := after.Combines-before.Combines, after.Partials-before.Partials; pairings > duties/20 {
			n.T.Errorf("%d duties took %d pairings", duties, pairings)
		}
	})
}
