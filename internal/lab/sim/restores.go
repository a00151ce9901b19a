package sim

import (
	"slices"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstRestoreSeed on bring back images of disks and of whole machines: of any age, any number of times,
// in any order and on any number of members. Meanwhile f members are Byzantine, and the beacon nodes offer what conflicts.
const firstRestoreSeed = 4_000_000_000

// Baits that only the simulation's nodes can offer.
const (
	// baitRedraw shows another draw of attesters, for past slots too, as a node on another branch does.
	baitRedraw = "redraw"
	// baitLagging lists only the even validators, and names the last epoch's source in an epoch's first slot. So one epoch's plans can differ in source.
	baitLagging = "lagging"
)

func (a *scriptWriter) writeRestores(set []uint32) {
	for range pick(a.Rand, 1, 1, 2, 3) {
		pick(a.Rand, a.plotImagesInTurn, a.plotImagesInTurn, a.plotSplitPlans, a.plotLowerSource, a.plotLowerSource,
			a.plotRestartAtTheEdge, a.plotSnapshots, a.plotSecondBlock, a.plotAmnesia)(set)
	}
	if a.oneIn(3) {
		a.scatterRestores()
	}
	a.scatterLies()
	if a.oneIn(3) {
		a.scatterTrouble()
	}
	if a.oneIn(4) {
		a.plotForgetfulHandover(set)
	}
}

func (s *script) epochMS() int64 { return s.plan.SlotMS * int64(s.plan.SlotsPerEpoch) }

// edge draws the start of an epoch that has another before it, and another after it.
func (a *scriptWriter) edge() int64 {
	return a.epochMS() * (1 + a.Int64N(int64(a.plan.Slots/a.plan.SlotsPerEpoch-2)))
}

// some draws members: mostly all the honest ones, since a threshold must forget before anything can be slashed.
func (a *scriptWriter) some(set []uint32) []uint32 {
	honest := shuffled(a.Rand, a.honest(set))
	return honest[:pick(a.Rand, len(honest), len(honest), 1+a.IntN(len(honest)))]
}

// restore is a short kill, after which the disk is as it was at an earlier moment.
func (a *scriptWriter) restore(atMS, imageMS int64) fault {
	kill := a.during(scenario.Kill, atMS, a.Int64N(pick[int64](a.Rand, 20, 20, 500)))
	kill.Disk, kill.StaleSlots = scenario.DiskStale, float64(max(atMS-imageMS, 0))/float64(a.plan.SlotMS)
	return kill
}

func (a *scriptWriter) bait(with string, fromMS, lengthMS int64) fault {
	bait := a.during(scenario.Bait, fromMS, lengthMS)
	bait.With, bait.shift = with, 1+a.IntN(a.plan.SlotsPerEpoch-1)
	return bait
}

// plotImagesInTurn restores members again and again around an epoch's start, mostly to what an earlier restore replaced.
// Each image may find another draw of attesters, so the images may hold different plans, and take turns at signing.
func (a *scriptWriter) plotImagesInTurn(set []uint32) {
	edge, slot, who := a.edge(), a.plan.SlotMS, a.some(set)
	at := edge + pick(a.Rand, -1100-a.Int64N(slot/8), a.Int64N(slot), a.Int64N(a.epochMS()))
	images := []int64{a.Int64N(edge), edge - slot, edge + a.Int64N(slot/4)}
	for range 1 + a.IntN(5) {
		a.add(a.restore(at, pick(a.Rand, images...)), who...)
		next := at + 600 + a.Int64N(pick(a.Rand, 1000, slot, 2*slot))
		if !a.oneIn(4) {
			a.add(a.bait(pick(a.Rand, baitRedraw, baitRedraw, scenario.BaitDouble), at, pick(a.Rand, next-at, a.epochMS())), set...)
		}
		images, at = append(images, at-1, at-1), next
	}
	a.enlist(set, "false_history")
}

// plotSplitPlans shows f honest members and the Byzantine ones another draw of attesters, so that they plan otherwise.
// Some of the rest sign under their own plan, lose it, and are then shown the other draw too.
func (a *scriptWriter) plotSplitPlans(set []uint32) {
	edge, honest, f := a.edge(), shuffled(a.Rand, a.honest(set)), len(set)/3
	redraw := a.bait(baitRedraw, edge-a.plan.SlotMS, a.plan.SlotMS+a.epochMS())
	forgetful := honest[f : f+1+a.IntN(len(honest)-f)]
	a.add(redraw, slices.DeleteFunc(slices.Clone(set), func(id uint32) bool { return slices.Contains(honest[f:], id) })...)
	redraw.FromMS = edge + a.plan.DeadlineMS/2 + a.Int64N(a.epochMS()/2)
	a.add(a.restore(redraw.FromMS, a.Int64N(edge)), forgetful...)
	a.add(redraw, forgetful...)
	a.enlist(set, "false_history")
}

// plotLowerSource has members vote in one epoch and forget it. The next epoch's nodes then name a source that would surround those votes.
// Meanwhile f honest members may have missed the epoch, or some of its plans, and answers about the epoch before may come late.
func (a *scriptWriter) plotLowerSource(set []uint32) {
	edge, epoch, slot := a.edge(), a.epochMS(), a.plan.SlotMS
	honest, f := shuffled(a.Rand, a.honest(set)), len(set)/3
	forgetAt := edge + epoch - 1600 - a.Int64N(pick(a.Rand, slot/2, epoch/2))
	forgetful := honest[f : f+1+a.IntN(len(honest)-f)]
	liesFromMS := pick(a.Rand, 0, edge+epoch)
	switch a.IntN(4) {
	case 0:
		forgetful = a.some(set)
	case 1:
		from := edge - epoch - 100 // before the epoch's attesters are first listed
		a.add(a.bait(baitLagging, from, edge+epoch-from), slices.DeleteFunc(slices.Clone(set), func(id uint32) bool { return slices.Contains(honest[f:], id) })...)
		a.add(a.bait(baitLagging, from, edge+slot+a.plan.DeadlineMS*3/4-from), honest[f:]...)
		forgetful, liesFromMS = forgetful[:1], edge+epoch // until then the Byzantine members confirm their true plans
	case 2:
		askAt := edge - epoch + slot + a.Int64N(slot/2)
		a.add(a.restore(askAt, 0), forgetful[0])
		late := a.during(scenario.Slow, askAt, 1500)
		late.DelayMS = forgetAt + 1000 - askAt
		a.add(late, slices.DeleteFunc(slices.Clone(set), func(id uint32) bool { return id == forgetful[0] })...)
		fallthrough
	default:
		a.add(a.during(scenario.BeaconDown, edge-100, epoch), honest[:f]...)
	}
	a.add(a.restore(forgetAt, pick(a.Rand, edge-1, edge-1, a.Int64N(edge), 0)), forgetful...)
	a.add(a.bait(scenario.BaitSurround, edge+epoch, epoch*(1+a.Int64N(2))), set...)
	a.enlistFrom(liesFromMS, set, "false_history")
}

// plotSnapshots takes snapshots of members' machines, lets other processes plan and sign, and then resumes the snapshots.
func (a *scriptWriter) plotSnapshots(set []uint32) {
	edge, slot := a.edge(), a.plan.SlotMS
	taken := edge - 1100 - a.Int64N(pick(a.Rand, 500, slot/2, a.epochMS()))
	resumed := edge + a.Int64N(pick(a.Rand, a.plan.DeadlineMS, slot, a.epochMS()))
	who := a.some(set)
	a.add(a.snapshot(taken, resumed), who...)
	a.add(a.bait(pick(a.Rand, baitRedraw, baitRedraw, scenario.BaitDouble, scenario.BaitProposal), resumed, a.epochMS()), set...)
	if a.oneIn(3) { // so that no block shows the time
		late := a.during(scenario.LateBlock, taken, resumed-taken+a.epochMS())
		late.LagMS = slot + a.Int64N(a.epochMS())
		a.add(late, who...)
	}
}

func (a *scriptWriter) snapshot(takenMS, resumedMS int64) fault {
	f := a.during(scenario.Kill, takenMS, resumedMS-takenMS)
	f.Disk, f.StaleSlots, f.snapshot = scenario.DiskStale, 1, true
	keepsOldTime := inRange(a.plan.Seed, firstClockSeed) || inRange(a.plan.Seed, firstUptimeSeed)
	if keepsOldTime && !a.oneIn(4) {
		f.oldTimeMS, f.slewed = 1+a.Int64N(pick(a.Rand, a.plan.SlotMS, 2*a.epochMS())), a.oneIn(2)
	}
	return f
}

// scatterRestores restores any members to any moment, and offers any bait, with no aim.
func (a *scriptWriter) scatterRestores() {
	for range 2 + a.IntN(10) {
		at, who := a.moment(), a.some(a.plan.OperatorIDs())
		if a.oneIn(6) {
			a.add(a.snapshot(at, at+a.length()), who...)
		} else {
			a.add(a.restore(at, a.Int64N(at+1)), who...)
		}
		with := pick(a.Rand, baitRedraw, baitLagging, scenario.BaitDouble, scenario.BaitSurround, scenario.BaitProposal)
		a.add(a.bait(with, pick(a.Rand, at, a.moment()), a.length()), pick(a.Rand, who, a.plan.OperatorIDs())...)
	}
}

// plotForgetfulHandover asks for signing limits just when the members have forgotten what they signed.
func (a *scriptWriter) plotForgetfulHandover(set []uint32) {
	a.handover = a.drawHandover(set)
	at := a.edge() + a.plan.DeadlineMS + a.Int64N(a.epochMS())
	a.handover.At, a.handover.Careless = milliseconds(at), !a.oneIn(4)
	if a.oneIn(2) {
		taken := (at-a.epochMS())/a.plan.SlotMS*a.plan.SlotMS + a.Int64N(pick(a.Rand, 1000, a.plan.SlotMS)) // often just after a reading of the clocks
		a.add(a.snapshot(taken, at+1), a.some(set)...)
		a.handover.CallsSnapshots = true
		return
	}
	who := a.some(set)
	a.add(a.restore(at-500, a.Int64N(at)), who...)
	if a.oneIn(2) {
		behind := a.during(scenario.Clock, at-500, 2*a.plan.SlotMS)
		behind.OffsetMS = -2000 - a.Int64N(2*a.epochMS())
		a.add(behind, who...)
	}
}
