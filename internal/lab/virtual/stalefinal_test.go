package virtual_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestAStaleFinalBlockIsBlamedOnItsNodeOnlyIfTheChainFinalises(t *testing.T) {
	t.Parallel()
	for events, want := range map[string]bool{"": true, "{at: 2, do: no_finality}": false} {
		t.Run(fmt.Sprint(want), func(t *testing.T) {
			t.Parallel()
			scenario := "{validators: 2, slots_per_epoch: 4, slots: 28, proposal_share: 0, events: [" + events + "]}"
			virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
				n.Ledger.SetFault(1, ledger.Fault{FinalStuckAt: n.Slot(0)})
				n.RunTo(26)
				o := n.Operator(1)
				for _, said := range []string{fmt.Sprint(o.Status().ConcernLines()), fmt.Sprint(o.Doctor())} {
					if strings.Contains(said, "its finalised block stands still") != want || strings.Contains(said, "has finalised only") {
						n.T.Errorf("it says %s", said)
					}
				}
			})
		})
	}
}
