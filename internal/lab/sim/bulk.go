package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstBulkSeed on have many proposals, whose bulks take many pieces, and nodes that take time to build.
// Half of them have blocks so large that the members may vote for the outline alone.
const firstBulkSeed = 10_000_000_000

// addBulk draws the blocks. It has a stream of its own.
func addBulk(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "bulk"))
	s.ProposalShare = 0.75
	s.BlockKB = 40
	s.Blobs = pick(random, 0, 2)
	s.BuildMS = random.Int64N(1 + pick(random, 0, s.DeadlineMS/8, s.DeadlineMS/3))
}

// sentGoAhead is an honest leader's word that its large bulk would come too late for the votes.
type sentGoAhead struct {
	slot duty.Slot
	by   cluster.OperatorID
	at   time.Duration
}

// failedAfterGoAhead reports whether a proposal's leader gave the go-ahead, and then stopped, was cut off or had a twin.
// Nobody else need hold that block, so it is not promised. Only a block of over 272 KiB gets a go-ahead.
func (s *simulation) failedAfterGoAhead(d duty.Duty) bool {
	dueMS := s.dueAt(d.Kind, d.Slot).Sub(origin).Milliseconds()
	stops := s.happened.Doing(
		scenario.Kill, scenario.Pause, scenario.Isolate, scenario.Partition, scenario.BeaconDown, scenario.Twin,
	)
	for _, g := range s.goAheads {
		fellOnLeader := func(f scenario.Fault) bool {
			return f.Operator == uint32(g.by) && f.Touches(g.at.Milliseconds(), dueMS)
		}
		if d.Kind == duty.KindProposal && g.slot == d.Slot && slices.ContainsFunc(stops, fellOnLeader) {
			return true
		}
	}
	return false
}
