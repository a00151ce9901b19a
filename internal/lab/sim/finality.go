package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstFinalitySeed on last 20 to 40 epochs, so that processes have a long past when trouble comes.
// The chain stops finalising for epochs on end, and some nodes then name a higher source for a while.
// Half of the seeds have Ethereum's times, with empty slots and orphans.
//
// An even seed is mild: nobody lies, and too few nodes are misled for a signature. No committee may then be locked out.
// An odd seed is harsh: any number of nodes are misled, liars have members confirm the higher source, members are
// restored, and people vouch. A committee may then be locked out, but only until the chain's source has caught up.
const firstFinalitySeed = 7_000_000_000

const (
	// baitHigher names the latest source there can be, as a node on a bad chain that finalises does.
	baitHigher = "higher"
	// doVouch has a person vouch for an operator's disk, unless that disk has been rolled back.
	doVouch scenario.Action = "vouch"
)

func harsh(seed uint64) bool { return inRange(seed, firstFinalitySeed) && seed%2 == 1 }

// addLongOutages lengthens a run, and has finality come and go. It has a stream of its own.
func addLongOutages(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "finality"))
	epochs := 20 + random.IntN(21)
	s.Slots = epochs * s.SlotsPerEpoch
	for epoch := 1 + random.IntN(3); epoch < epochs; {
		outage := 3 + random.IntN(10)
		length := float64(outage * s.SlotsPerEpoch)
		at := float64(epoch * s.SlotsPerEpoch)
		s.Events = append(s.Events, scenario.Event{At: at, For: &length, Do: scenario.NoFinality})
		epoch += outage + 2 + random.IntN(2)
	}
	if random.IntN(2) == 0 {
		addEthereum(s)
	}
}

func (a *scriptWriter) writeFinality(set []uint32) {
	epochs := int64(a.plan.Slots / a.plan.SlotsPerEpoch)
	if !harsh(a.plan.Seed) {
		a.byzantine = nil
		a.consensusOff = false
	}
	for epoch := 1 + a.Int64N(4); epoch < epochs-1; epoch += 2 + a.Int64N(5) {
		a.plotHigherSource(set, epoch*a.epochMS())
	}
	for range a.IntN(3) {
		a.scatterTrouble()
	}
	for range a.IntN(int(epochs / 2)) {
		a.add(a.restore(a.moment(), a.moment()), pick(a.Rand, a.plan.OperatorIDs()...))
	}
	if harsh(a.plan.Seed) {
		a.enlist(set, pick(a.Rand, "false_history", "false_history", "mixed"))
		for range a.IntN(4) {
			pick(a.Rand, a.plotImagesInTurn, a.plotSplitPlans, a.plotLowerSource, a.plotRestartAtTheEdge,
				a.plotSnapshots, a.plotClocksAhead)(set)
		}
		a.scatterLies()
	}
	if a.oneIn(3) {
		troubled := a.oneIn(2)
		for _, id := range a.plan.OperatorIDs() {
			a.spoilNodes(id, a.clockStaysRight(id), troubled)
		}
	}
}

// plotHigherSource misleads some members' nodes in the epoch that begins at edge. The chain's own source then serves as
// bait: a vote with that source would surround any vote with the higher one. Members may start meanwhile.
func (a *scriptWriter) plotHigherSource(set []uint32, edge int64) {
	epoch := a.epochMS()
	misled := shuffled(a.Rand, set)
	if harsh(a.plan.Seed) {
		misled = misled[:1+a.IntN(len(set))]
	} else {
		smallest := slices.MinFunc(a.sets, func(x, y []uint32) int { return len(x) - len(y) })
		misled = misled[:1+a.IntN(2*(len(smallest)/3))]
	}
	a.add(a.bait(baitHigher, edge, pick(a.Rand, epoch, epoch, 1+a.Int64N(epoch))), misled...)

	for range pick(a.Rand, 0, 1, 1, 2) {
		who := []uint32{pick(a.Rand, set...)}
		if harsh(a.plan.Seed) && a.oneIn(2) {
			who = a.some(set)
		}
		at := edge + a.Int64N(pick(a.Rand, epoch, 2*epoch))
		// The disk is current, or from just after the plan was written, or from before that, or empty.
		kill := a.restore(at, pick(a.Rand, at, edge+a.plan.DeadlineMS/2+a.Int64N(200), edge-1))
		if a.oneIn(2) {
			kill.Disk = pick(a.Rand, scenario.DiskPowerLoss, scenario.DiskPowerLoss, scenario.DiskEmpty)
			kill.StaleSlots = 0
		}
		a.add(kill, who...)
	}
	if !harsh(a.plan.Seed) {
		return
	}
	if a.oneIn(2) { // so that reports and confirmations come an epoch late
		late := a.during(scenario.Slow, edge+a.Int64N(epoch), a.plan.SlotMS)
		late.DelayMS = 1 + a.Int64N(2*epoch)
		a.add(late, pick(a.Rand, set...))
	}
	if a.oneIn(2) {
		a.add(a.during(doVouch, edge+a.Int64N(3*epoch), 1), a.some(set)...)
	}
}

// vouch is a person who knows whether the disk was ever rolled back, but not that a store was emptied or set aside.
func (m *machine) vouch() {
	if m.rolledBack || !m.main.serving() {
		return
	}
	m.log("operator %d: a person vouches", m.id)
	m.counts.Faults.add(string(doVouch), 1)
	m.main.driver.Vouch()
}

// outvotedFaults returns the faults that the audit would count, if it knew of baitHigher. When more than f members'
// nodes name a higher source, the other members cannot tell whether their own nodes lag, and so delay their plans.
// If more than f members then start in that epoch, they are locked out until a person vouches.
// So in that case alone, a delaying member that starts counts as faulty for the epoch: its absence is not short.
func (s *simulation) outvotedFaults() (faults scenario.Faults) {
	for _, bait := range s.faults {
		slot, _ := s.chain.SlotAt(origin.Add(milliseconds(bait.FromMS)))
		if bait.With != baitHigher || !slices.Contains(s.higherSourceEpochs, s.chain.EpochOf(slot)) {
			continue
		}
		isMisled := func(id uint32) bool {
			return slices.ContainsFunc(s.faults, func(f fault) bool {
				return f.With == baitHigher && f.Operator == id && f.FromMS == bait.FromMS
			})
		}
		staysUp := func(id uint32) bool {
			absences := s.happened.Of(id).Doing(scenario.Kill, scenario.Pause, scenario.Clock)
			return !slices.ContainsFunc(absences, func(f scenario.Fault) bool {
				return f.Touches(bait.FromMS, bait.FromMS+s.epochMS())
			})
		}
		for _, set := range operatorSets(s.plan) {
			f := len(set) / 3
			misled := len(set) - len(slices.DeleteFunc(slices.Clone(set), isMisled))
			started := slices.DeleteFunc(slices.Clone(set), staysUp)
			if !slices.Contains(set, bait.Operator) || misled <= f || len(started) <= f {
				continue
			}
			for _, id := range slices.DeleteFunc(started, isMisled) {
				faults = append(faults, scenario.Fault{
					Operator: id, Do: scenario.BeaconDown, FromMS: bait.FromMS, ToMS: s.asJudged(bait.Fault).ToMS,
				})
			}
		}
	}
	return faults
}

// mayBeLockedOut reports whether 2f+1 members, liars included, have planned for a validator with a source that the chain
// has not reached by a duty's slot. A signature with that source may exist, and then no rule lets the committee sign.
// Only a harsh seed misleads so many.
func (s *simulation) mayBeLockedOut(d duty.Duty) bool {
	if !harsh(s.plan.Seed) {
		return false
	}
	epoch := s.chain.EpochOf(d.Slot)
	members := s.plan.Committees[d.Validator]
	return slices.ContainsFunc(s.higherSourceEpochs, func(misled duty.Epoch) bool {
		if misled > epoch || s.world.Source(epoch) >= misled-1 {
			return false
		}
		key := planKey{s.keys.Cluster.Validator(d.Validator).GenerationID(), misled}
		planners := 0
		for _, m := range s.machines {
			history, written := m.plans[key]
			if slices.Contains(members, uint32(m.id)) && (s.byzantine[uint32(m.id)] || written && history.versions[0].Source == misled-1) {
				planners++
			}
		}
		return planners > 2*(len(members)/3)
	})
}
