package sim

import (
	"math/rand/v2"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstEthereumSeed on have Ethereum's own times. Blocks come late, never, or are orphaned.
// Nodes import them apart, and some keep their first answer. The faults are those of the other ranges.
const firstEthereumSeed = 6_000_000_000

// borrowedFaults names the ranges whose faults these seeds draw, in turn.
var borrowedFaults = []uint64{firstTargetSeed, firstRestoreSeed, firstHandoverSeed, firstClockSeed, firstTargetSeed}

// drawsFrom reports whether a seed draws the faults of the range that begins at first.
func drawsFrom(seed, first uint64) bool {
	if onlyGrey(seed) {
		return false
	}
	if inRange(seed, firstGreySeed) ||
		inRange(seed, firstEthereumSeed) || inRange(seed, firstGloasSeed) || inRange(seed, firstHezeSeed) || inRange(seed, firstIzarSeed) {
		return borrowedFaults[seed%uint64(len(borrowedFaults))] == first
	}
	return inRange(seed, first) || first == firstClockSeed && inRange(seed, firstUptimeSeed)
}

// addEthereum draws when blocks come and how nodes take them. It has a stream of its own.
func addEthereum(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "ethereum"))
	if drawsFrom(s.Seed, firstHandoverSeed) && random.IntN(3) == 0 {
		addExtras(s)
	}
	s.SlotMS = 12000
	s.UseEthereumTimes()
	ordinary, aroundTheWait, anyTime := [2]int64{1000, 3700}, [2]int64{3000, 4400}, [2]int64{0, 6000}
	s.BlockMS = pick(random, ordinary, ordinary, aroundTheWait, anyTime)
	s.FirstBlockMS = new(pick(random, aroundTheWait, aroundTheWait, anyTime, [2]int64{3900, 6000}))
	s.ImportSpreadMS = pick[int64](random, 0, 150, 600, 600, 1500)
	s.EmptyShare = pick(random, 0, 0.05, 0.2, 0.5)
	s.Dialects = nil
	caching := scenario.DialectCaching
	for range 1 + random.IntN(4) {
		s.Dialects = append(s.Dialects, pick(random, caching, caching, scenario.DialectZero, scenario.DialectDistance))
	}
	s.BuildMS = random.Int64N(1 + pick(random, 0, s.ProposalDeadlineMS()/8, s.ProposalDeadlineMS()/3))
	s.OwnBlocks = random.IntN(4) == 0
}

// traceBlocks lists the canonical chain as far as it is known at the start, which leaves out our own blocks.
func (s *simulation) traceBlocks() {
	if s.trace == nil || !s.plan.EthereumTimes {
		return
	}
	for slot := s.world.FirstSlot(); slot < s.endSlot(); slot++ {
		if line := s.world.Record(slot, 0); line.Block != nil {
			s.log("chain: slot %d will have block %.10s at %d ms, orphaned: %v",
				slot, *line.Block, *line.CameMS, line.Orphaned())
		}
	}
}
