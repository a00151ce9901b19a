package sim

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// A plot aims several faults at each other. Chance alone would almost never line them up.

// plotAmnesia has f honest members miss a vote, and then some that cast it forget it. With the Byzantine members these
// are a threshold that remembers nothing, and the beacon nodes ask them for a vote that conflicts.
func (a *scriptWriter) plotAmnesia(set []uint32) {
	slot, epoch := a.plan.SlotMS, a.epochMS()
	start := a.Int64N(int64(a.plan.Slots/a.plan.SlotsPerEpoch-1)) * epoch
	start += slot * pick(a.Rand, 0, a.Int64N(int64(a.plan.SlotsPerEpoch)))
	signers := a.leaveOut(set, start)

	kill := a.during(scenario.Kill, start+a.plan.DeadlineMS+a.Int64N(slot), a.Int64N(pick(a.Rand, 500, slot)))
	if a.loseDisk(&kill); kill.snapshot {
		kill.FromMS = max(start-2*slot, 0) // the other process needs two slots to catch up
	} else if a.oneIn(3) {
		kill.FromMS, kill.ToMS, kill.ambush = start, start+1+a.Int64N(500), afterRelease
	}
	a.add(kill, signers[:pick(a.Rand, 1, 1, 1, 1+a.IntN(len(signers)))]...)

	// The source falls back under the second bait, and moves on again when it ends.
	bait := a.during(scenario.Bait, start+slot, epoch)
	if bait.With = scenario.BaitDouble; a.oneIn(2) {
		bait = a.during(scenario.Bait, (start/epoch+1)*epoch, epoch*(1+a.Int64N(2)))
		bait.With = scenario.BaitSurround
	}
	a.add(bait, set...)
	a.enlist(set, "false_history")
}

// plotSecondBlock restarts a member that has just signed a block, without its disk and in time to sign another.
func (a *scriptWriter) plotSecondBlock(set []uint32) {
	starts := a.proposalStarts(set)
	if len(starts) == 0 {
		return
	}
	start := pick(a.Rand, starts...)
	signers := shuffled(a.Rand, a.honest(set))
	kill := a.during(scenario.Kill, start+a.Int64N(a.plan.DeadlineMS/3), a.Int64N(500))
	a.loseDisk(&kill)
	a.add(kill, signers[:1+a.IntN(len(signers))]...)
	bait := a.during(scenario.Bait, start, a.plan.SlotMS)
	bait.With = scenario.BaitProposal
	a.add(bait, set...)
	a.enlist(set, pick(a.Rand, "equivocate", "withhold"))
}

// proposalStarts returns when the slots begin in which a committee proposes.
func (a *scriptWriter) proposalStarts(set []uint32) (starts []int64) {
	world := chain.NewWorld(a.plan)
	for i := range duty.Slot(a.plan.Slots) {
		for _, d := range world.Owed(world.FirstSlot() + i) {
			if d.Kind == duty.KindProposal && slices.Equal(a.plan.Committees[d.Validator], set) {
				starts = append(starts, world.Start(d.Slot).Milliseconds())
			}
		}
	}
	return starts
}

// plotBlackout cuts the power of a whole committee as it signs, and asks it to sign again.
func (a *scriptWriter) plotBlackout(set []uint32) {
	kill := a.during(scenario.Kill, a.moment(), a.Int64N(a.plan.SlotMS))
	kill.Disk, kill.ambush = scenario.DiskPowerLoss, pick(a.Rand, inDiskOperation, afterRelease)
	a.add(kill, set...)
	bait := a.during(scenario.Bait, kill.FromMS, a.epochMS())
	bait.With = scenario.BaitDouble
	a.add(bait, set...)
}

// plotClocksAhead sets a whole committee's clocks ahead alike, so that they would sign for slots yet to come.
// Its disks are lost once the clocks are right again, and then those slots do come.
func (a *scriptWriter) plotClocksAhead(set []uint32) {
	slot := a.plan.SlotMS
	ahead := a.during(scenario.Clock, a.moment()/2, 2*slot+a.Int64N(2*slot))
	ahead.OffsetMS = 2*slot + a.Int64N(6*slot)
	gap := 1 + a.Int64N(slot)
	if a.oneIn(2) { // by less than a slot, so that blocks seem only late, and until just after a signature
		ahead.OffsetMS, gap = slot*3/4, 10
		ahead.ToMS = (ahead.ToMS/slot+1)*slot - ahead.OffsetMS + a.plan.DeadlineMS*5/8
		ahead.FromMS = max(ahead.ToMS-10*slot, 0)
	}
	a.add(ahead, set...)
	kill := a.during(scenario.Kill, ahead.ToMS+gap, a.Int64N(500))
	a.loseDisk(&kill)
	a.add(kill, set...)
}

// leaveOut keeps f honest members from signing in the slot that begins at start, and returns the other honest ones.
func (a *scriptWriter) leaveOut(set []uint32, start int64) []uint32 {
	honest, f := shuffled(a.Rand, a.honest(set)), len(set)/3
	absence := a.during(pick(a.Rand, scenario.Isolate, scenario.BeaconDown), start, a.plan.DeadlineMS)
	if absence.Do == scenario.Isolate {
		absence.Direction = scenario.DirectionBoth
	}
	a.add(absence, honest[:f]...)
	return honest[f:]
}

// enlist has a committee's Byzantine members lie for the whole run, unless an earlier plot has them.
func (a *scriptWriter) enlist(set []uint32, how string) { a.enlistFrom(0, set, how) }

func (a *scriptWriter) enlistFrom(fromMS int64, set []uint32, how string) {
	lie := a.during(scenario.Lie, fromMS, a.plan.EndMS())
	lie.How = how
	for _, id := range a.byzantine {
		if slices.Contains(set, id) && !a.isByzantine(id) {
			a.add(lie, id)
		}
	}
}

func (s *script) isByzantine(id uint32) bool {
	return slices.ContainsFunc(s.faults, func(f fault) bool { return f.Operator == id && f.Do == scenario.Lie })
}
