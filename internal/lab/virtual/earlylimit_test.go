package virtual_test

import (
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The operators' clocks are ahead of their nodes', by too little for a veto. The former members are restored, with right
// clocks, just before the epoch in which their handover is due. The view of such a start does not show the switch.
func TestAClockThatIsAheadGivesNoLimitThatAStartCanMiss(t *testing.T) {
	t.Parallel()
	options := apart("")
	options.Scenario = `{operators: 8, validators: 4, slots_per_epoch: 2, slots: 18, proposal_share: 0,
		events: [{at: 9.91, do: partition, who: {ids: [5, 6, 7, 8]}}]}`
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		restore := takeImages(n, 1, 2, 3, 4)
		for _, o := range n.Operators() {
			o.SetClock(1900 * time.Millisecond)
		}
		first := n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
		if n.StartOf(first-1) != 10 {
			n.T.Fatalf("the handover is due in slot %d, and the partition is set for slot 10", n.StartOf(first-1))
		}
		runInto(n, first-1, -0.095)
		expectLimits(n, 0, 1, 2, 3, 4)
		killAll(n, 1, 2, 3, 4)
		for _, o := range n.Operators(1, 2, 3, 4) {
			o.SetClock(0)
		}
		restore()
		startAll(n, 1, 2, 3, 4)
		for _, o := range n.Operators(5, 6, 7, 8) { // so that a vote of theirs would be a second one
			o.Nodes[0].Use(virtual.Edit("/attestation_data", func(answer virtual.Object) {
				answer["data"].(virtual.Object)["beacon_block_root"] = "0x" + strings.Repeat("ab", 32)
			}))
		}
		n.ExpectAllLanded(n.StartOf(first), 18)
	})
}
