package virtual_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestAMemberThatStopsServingStillHasViewsOfReboots(t *testing.T) {
	t.Parallel()
	for _, rebooted := range [][]uint32{{2}, {1, 2}} {
		t.Run(fmt.Sprint(rebooted), func(t *testing.T) {
			t.Parallel()
			const scenario = "{validators: 4, slots_per_epoch: 4, slots: 32, proposal_share: 0, events: [{at: 1, who: {ids: [4]}, do: kill}]}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(4.9)
				stopServingPools(n, n.Operator(1))
				n.RunTo(21.9)
				restartAll(n, rebooted...)
				n.ExpectAllLanded(24, 32)
			})
		})
	}
}
