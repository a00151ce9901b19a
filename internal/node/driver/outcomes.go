package driver

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Outcomes returns the tracker of duties, or an empty one until the engine runs. It may be called anywhere.
func (d *Driver) Outcomes() *tracker.Tracker {
	if !d.Running() {
		return tracker.New(d.cfg.Self, nil)
	}
	return d.duties
}

func (d *Driver) slotNow() duty.Slot {
	slot, _ := d.chain.SlotAt(d.platform.Wall())
	return slot
}

// noteProposers leaves out the validators that another committee has in that epoch. It may be called anywhere.
func (d *Driver) noteProposers(epoch duty.Epoch, named []duty.Duty) {
	isOthers := func(p duty.Duty) bool { return d.InService().During(p.Validator, epoch) == nil }
	d.duties.ProposersNamed(epoch, slices.DeleteFunc(slices.Clone(named), isOthers), d.slotNow())
}

// manyMisses is how many duties must fail at once for a sign of overload.
const manyMisses = 64

// BadSlots counts the times that many duties failed at once. It may be called anywhere.
func (d *Driver) BadSlots() uint64 { return d.badSlots.Load() }

// settle gives the tracker the duties that are over, and logs one line for all the misses among them.
func (d *Driver) settle(traces []engine.DutyTrace) {
	missed, example := d.duties.Settle(traces)
	for _, t := range traces {
		if earnings := t.Trace.Earnings; earnings.Source != "" { // a healthy operator is quiet at the usual level
			d.cfg.Log.Debug(fmt.Sprintf("slot %d: the committee chose validator %d's block: %v",
				t.Duty.Slot, t.Duty.Validator, tracker.PayloadOf(earnings)))
		}
	}
	unsynced := func(t engine.DutyTrace) bool { return t.Unsynced }
	if missed > 0 || d.duties.MayHaveAbsentees() || slices.ContainsFunc(traces, unsynced) {
		d.cfg.OnSetback()
	}
	if missed == 0 {
		return
	}
	if missed >= manyMisses {
		d.badSlots.Add(1)
	}
	advice := example.Reason.Advice()
	facts := []any{"reason", example.Reason}
	if example.Detail != "" {
		facts = append(facts, "detail", example.Detail)
	}
	for _, conduct := range tracker.Faults {
		if ids := example.Culprits(conduct); len(ids) > 0 {
			facts = append(facts, string(conduct), ids)
		}
	}
	d.cfg.Log.Warn(fmt.Sprintf("slot %d: we could not do our part in %d of our %d duties, "+
		"such as validator %d's %s: %s",
		example.Slot, missed, len(traces), example.Validator, example.Kind, advice.Meaning),
		append(facts, "fix", advice.Fix)...)
}
