package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The nodes answer 150 ms after the deadline, which by the members' clocks is yet to come. The audit fails a late submission.
func TestMembersWhoseClocksAreBehindSubmitNothingLate(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 6, slots_per_epoch: 8, proposal_share: 0, events: [
{at: 0, who: all, do: clock, offset_ms: -450}, {at: 2, who: all, do: frozen_node, freeze_ms: 8150}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) { n.ExpectAllLanded(0, 2) })
}
