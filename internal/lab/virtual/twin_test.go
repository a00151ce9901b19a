package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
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

// One peer may be lying, so its word moves the start and no more. Of two, one is honest.
func TestOnlyMoreThanFTwinReportsSpoilTheProofOfAWaitingWorker(t *testing.T) {
	t.Parallel()
	for want, away := range map[string][]uint32{recovery.ByKeeper: {3, 4}, "": {4}} {
		t.Run(fmt.Sprint(3-len(away), " reports"), func(t *testing.T) {
			t.Parallel()
			const scenario = "{validators: 4, slots: 12, slots_per_epoch: 4, events: [{at: 6.2, for: 1.5, who: {ids: [1]}, do: twin}]}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				o := n.Operator(1)
				n.RunTo(5.5)
				killAll(n, away...)
				o.KillWorker()
				o.Nodes[0].Stop()
				o.Start()
				n.RunTo(7.5)
				if reporters := o.Status().Links.SelfTwinReporters; len(reporters) != 3-len(away) {
					n.T.Fatalf("the peers %v report a twin", reporters)
				}
				n.RunTo(9)
				o.Nodes[0].Start()
				n.RunTo(11.5)
				if s := o.Status(); !s.Placed || s.ProvenBy != want {
					n.T.Errorf("placed %v, and proven by %q, want %q", s.Placed, s.ProvenBy, want)
				}
			})
		})
	}
}
