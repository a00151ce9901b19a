package sim

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// A leader is killed after its go-ahead. No contract excuses the block, so the judge must not.
func TestTheJudgeExcusesNoBlockThatWasLostWithItsLeader(t *testing.T) {
	t.Parallel()
	known.Bug(t, "J3", `the judge excuses the block`)
	s := &simulation{random: rand.New(scenario.Stream(1, "run"))}
	s.setUp(1)
	slot := s.endSlot() - 1
	s.goAheads = []sentGoAhead{{slot: slot, by: 1, at: s.world.Start(slot)}}
	s.happened = scenario.Faults{{Operator: 1, Do: scenario.Kill, FromMS: s.world.Start(slot).Milliseconds() + 1, ToMS: math.MaxInt64}}
	if s.failedAfterGoAhead(duty.Duty{Kind: duty.KindProposal, Slot: slot}) {
		t.Error("the judge excuses the block")
	}
}
