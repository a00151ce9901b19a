package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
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
		for _, path := range []string{"/events", "/headers"} { // a block would show the clocks to be behind
			o.Nodes[0].Use(virtual.On(path, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }))
		}
		o.Start()
		for slot, awaits := range []bool{true, true, false} {
			n.RunTo(float64(11 + 4*slot))
			n.RunFor(time.Second)
			if s := o.Status(); !s.Placed || s.AwaitsPeerClocks != awaits || s.Fenced > 0 != awaits {
				n.T.Errorf("in slot %.0f its status is %+v", n.Now(), s.State.State)
			}
		}
	})
}
