package sim

import (
	"math/rand/v2"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstBodySeed on have many proposals, whose block bodies take many pieces, and nodes that take time to build.
// Half of them have large blocks, whose pieces are paced by receipts.
const firstBodySeed = 10_000_000_000

// addBody draws the blocks. It has a stream of its own.
func addBody(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "bulk"))
	s.ProposalShare = 0.75
	s.BlockKB = 40
	s.Blobs = pick(random, 0, 2)
	s.BuildMS = random.Int64N(1 + pick(random, 0, s.DeadlineMS/8, s.DeadlineMS/3))
}
