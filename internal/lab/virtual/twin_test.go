package virtual_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// A process waits for its beacon node from slot 22 to slot 40. Meanwhile a twin plans and signs in the next epoch.
// If the process kept slot 22 as its start, it would own that epoch too, and could write a second plan for it.
func TestATwinDuringTheStartUpCountsAsAStart(t *testing.T) {
	t.Parallel()
	const twinsLastSlot = 35
	options := virtual.Options{Scenario: "{slots: 42, events: [{at: 20, for: 15.5, who: {ids: [1]}, do: twin}]}"}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(22)
		slowNode := o.AddNode()
		slowNode.Stop()
		o.Configure(func(c *operator.Config) { c.Beacon = operator.URLs{slowNode.URL} })
		o.Restart(time.Second)

		n.RunTo(40)
		slowNode.Start()
		n.RunTo(41)
		status := o.Status()
		if !status.Placed || status.StartSlot < n.Slot(twinsLastSlot) {
			n.T.Errorf("the start slot is %d (placed: %v), but the twin ran until slot %d",
				status.StartSlot, status.Placed, n.Slot(twinsLastSlot))
		}
	})
}
