package sim

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// One member is killed in a slot whose block is large, or it lies. No contract excuses the block, so the judge must not.
func TestTheJudgeExcusesNoBlockThatWasLostWithItsLeader(t *testing.T) {
	t.Parallel()
	for _, do := range []scenario.Action{scenario.Kill, scenario.Lie} {
		fault := scenario.Fault{Do: do}
		fault.How = scenario.LieWithhold
		s := &simulation{random: rand.New(scenario.Stream(firstBodySeed, "run"))}
		s.setUp(firstBodySeed)
		s.weather.Timely, s.consensusOff = true, false
		clear(s.successions)
		s.plan.Blobs = 6
		slot := s.endSlot() - 1
		fault.Operator = s.plan.Committees[0][0]
		fault.FromMS, fault.ToMS = s.world.Start(slot).Milliseconds()+1, math.MaxInt64
		s.happened = scenario.Faults{fault}
		s.judgeDuty(s.timeline(), duty.Duty{Kind: duty.KindProposal, Slot: slot})
		if s.counts.Required != 1 {
			t.Errorf("the judge excuses the block after a member's %s", fault.Do)
		}
	}
}
