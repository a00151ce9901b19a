package audit

import (
	"slices"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The scenario format excuses a recovery after any long absence, and outside checkers count the eligible duties by it.
// But a start that the keeper proves has nothing to recover from. This file finds the duties that are owed for that.

const (
	// copyDelayMS is within the two seconds that are no absence. The rest is for the worker's last look at the clock.
	copyDelayMS = 1500
	// heardMS is how far into an epoch a worker has been heard in it.
	heardMS = 500
)

// isProvable reports whether an absence is none of the exceptions of docs/safety.md to a proof by the keeper.
// Plans are written in an epoch's first slot, so a kill just then may come between the digest and the write.
func (t *Timeline) isProvable(f scenario.Fault) bool {
	began := t.slotAt(f.FromMS + graceMS)
	mayCutAWrite := f.Do == scenario.Kill && t.slotAt(f.FromMS) <= t.chain.FirstSlot(t.chain.EpochOf(began))
	spoils := func(other scenario.Fault) bool { return other.FromMS <= f.ToMS+graceMS }
	others := slices.Concat(t.faults[f.Operator], t.healthyClocks.Of(f.Operator), t.faults[theChain]).
		Doing(scenario.Clock, scenario.Twin, scenario.Lie, scenario.SlowDisk, scenario.FullDisk, scenario.Bait, scenario.Reshuffle)
	noCopyOwns := f.ToMS-f.FromMS <= copyDelayMS ||
		t.chain.EpochOf(t.slotAt(f.ToMS+graceMS)) <= t.chain.EpochOf(t.slotAt(f.FromMS-heardMS))
	return f.Only == scenario.OnlyWorker && noCopyOwns && !mayCutAWrite && !slices.ContainsFunc(others, spoils)
}

// isOwedAfterProofs reports whether a duty that a recovery excuses is eligible once the proven starts count as healthy.
// The committee must have advanced to the duty's slot.
func (t *Timeline) isOwedAfterProofs(d record.Duty, c *committee) bool {
	conditions := slices.Clone(c.now)
	for k := range conditions {
		if conditions[k] == recovering && c.pasts[k].doubtEnds <= d.Slot {
			conditions[k] = healthy
		}
	}
	return !t.cluster.Network().UnderIzar(d.Slot) && t.classifyBy(d, c.members, conditions).Eligible
}
