package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstTargetSeed on have what healthy operators meet on a real chain: both dialects, slow builders, clocks that are a little off,
// late blocks and empty slots. Meanwhile forks and Byzantine members offer another target.
const firstTargetSeed = 5_000_000_000

// addOwnBlocks draws the nodes' dialects, how long the nodes take to build a block, and whether our blocks are the chain's.
func addOwnBlocks(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "own blocks"))
	distance, zero := scenario.DialectDistance, scenario.DialectZero
	s.Dialects = pick(random, []string{distance}, []string{zero}, []string{distance, zero})
	s.BuildMS = random.Int64N(1 + pick(random, 0, s.DeadlineMS/8, s.DeadlineMS/3))
	if s.OwnBlocks = random.IntN(3) > 0; s.OwnBlocks {
		s.ProposalShare = pick(random, 0.5, 1, 1)
	}
}

func (a *scriptWriter) writeTargets(set []uint32) {
	for range 1 + a.IntN(3) {
		edge := a.edge()
		if a.plan.OwnBlocks && a.oneIn(2) {
			a.plotEmptySlots(edge)
		}
		if !a.oneIn(3) {
			a.plotForkBesideLateBlocks(set, edge)
		}
	}
	if a.oneIn(2) {
		a.enlist(set, "wrong_target")
	}
	if a.oneIn(2) {
		a.scatterHealthyClocks()
	}
	if a.oneIn(4) {
		pick(a.Rand, a.plotAmnesia, a.plotSecondBlock)(set)
	}
	a.scatterLies()
	if a.oneIn(3) {
		a.scatterTrouble()
	}
}

// plotEmptySlots loses our blocks around an epoch's start.
// The slots stay empty though every member is healthy, as when a stranger fails to propose.
func (a *scriptWriter) plotEmptySlots(edge int64) {
	slot := a.plan.SlotMS
	last := edge + slot*pick(a.Rand, 0, 1, a.Int64N(int64(a.plan.SlotsPerEpoch)))
	for start := edge - slot*pick[int64](a.Rand, 0, 0, 1); start <= last; start += slot {
		a.lostBlocks = append(a.lostBlocks, milliseconds(start))
	}
}

// plotForkBesideLateBlocks puts up to f honest members on a fork. Some of the others see the epoch's first blocks late, and so have no target to hold against the fork's.
func (a *scriptWriter) plotForkBesideLateBlocks(set []uint32, edge int64) {
	slot, honest := a.plan.SlotMS, shuffled(a.Rand, a.honest(set))
	forked := a.IntN(len(set)/3 + 1)
	a.add(a.during(scenario.Fork, edge-slot+a.Int64N(2*slot), slot+a.Int64N(2*a.epochMS())), honest[:forked]...)
	for _, id := range honest[forked : forked+a.IntN(len(honest)-forked+1)] {
		late := a.during(scenario.LateBlock, edge-slot*a.Int64N(2), slot+a.Int64N(2*a.epochMS()))
		late.LagMS = 1 + a.Int64N(pick(a.Rand, a.plan.DeadlineMS/2, a.plan.DeadlineMS, slot, 3*slot))
		a.add(late, id)
	}
}

// scatterHealthyClocks sets most operators' clocks off, either way, by as much as still counts as healthy or less.
func (a *scriptWriter) scatterHealthyClocks() {
	limit := min(maxSkew.Milliseconds(), a.plan.SlotMS/8) - 1
	for _, id := range slices.DeleteFunc(a.plan.OperatorIDs(), func(uint32) bool { return a.oneIn(5) }) {
		off := a.during(scenario.Clock, pick(a.Rand, 0, 0, a.moment()), pick(a.Rand, a.plan.EndMS(), a.plan.EndMS(), a.length()))
		off.OffsetMS = pick[int64](a.Rand, 1, -1) * pick(a.Rand, limit, 1+a.Int64N(limit))
		a.add(off, id)
	}
}
