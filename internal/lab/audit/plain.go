package audit

import (
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file models a plain validator client that holds a validator's whole key on one member's machine, beside that
// member's node. It asks once, syncs its disk once, and publishes once, by the same deadline. It starts in no time,
// and needs no peer.

// plainSigningMS is what a plain client takes to sign and to sync a sound disk.
const plainSigningMS = 10

// stopsPlainClient holds the faults that a plain client must wait out.
var stopsPlainClient = []scenario.Action{
	scenario.Kill, scenario.Pause, scenario.Isolate, scenario.FullDisk,
	scenario.BeaconDown, scenario.FrozenNode, scenario.Syncing, scenario.Optimistic, scenario.Fork,
}

// plainClient is one duty's course on one machine.
type plainClient struct {
	faults scenario.Faults
	nowMS  int64
}

// ask lets the time pass until the node takes up a request.
func (c *plainClient) ask() {
	for {
		stopped := c.faults.At(c.nowMS).Doing(stopsPlainClient...)
		if len(stopped) == 0 {
			break
		}
		c.nowMS = stopped[0].ToMS
	}
	c.suffer(scenario.SlowNode)
}

func (c *plainClient) suffer(do scenario.Action) {
	for _, f := range c.faults.At(c.nowMS).Doing(do) {
		c.nowMS += f.DelayMS
	}
}

// plainTakings returns what a plain client on an operator's machine makes of a duty.
func (r *run) plainTakings(operator uint32, d record.Duty) takings {
	c := plainClient{r.faults[operator], r.cluster.StartMS(d.Slot)}
	if d.Kind == record.Attestation {
		c.nowMS = min(r.unhanded.importedAt(operator, d.Slot), r.cluster.WaitEndMS(d.Slot))
	}
	c.ask()
	head := r.unhanded.headAt(operator, d.Slot, c.nowMS)
	hadParent := r.unhanded.hadBlock(operator, r.slots[d.Slot].Parent, c.nowMS)
	if d.Kind == record.Proposal {
		c.nowMS += r.scenario.BuildMS
	}
	c.suffer(scenario.SlowDisk)
	c.nowMS += plainSigningMS
	c.ask()
	switch {
	case c.nowMS > r.cluster.DutyDueMS(d.Kind, d.Slot):
		return takings{}
	case d.Kind == record.Proposal:
		return takings{landed: hadParent, fees: 1}
	}
	return r.voteTakings(d.Slot, head, r.targetOf(head, d.Slot))
}

// targetOf returns the target that a node with some head names in a slot.
func (t *Timeline) targetOf(head duty.Root, s duty.Slot) duty.Root {
	if slot, measured := t.slotOfBlock[head]; measured && slot > t.firstOfEpoch(s) {
		return t.slots[s].Target
	}
	return head
}
