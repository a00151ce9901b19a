package slashing_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func (g guardRig) writes(slot duty.Slot, source duty.Epoch, want bool) {
	g.t.Helper()
	if got := g.WritePlan(g.validator, slashing.Plan{Slot: slot, Source: source}); got != want {
		g.t.Fatalf("a plan for slot %d and source %d: written is %v, want %v", slot, source, got, want)
	}
}

// tries is votes, under whatever plan there is.
func (g guardRig) tries(slot duty.Slot, source duty.Epoch, want error) {
	g.t.Helper()
	g.records(slot, voteIn(slot, source), want)
}

func TestAVoteNeedsThePlannedSlotAndSource(t *testing.T) {
	g := newGuardRig(t)
	g.tries(0, 0, slashing.ErrAwaitingPlan) // no plan is not a plan of zeros
	g.tries(53, 3, slashing.ErrAwaitingPlan)
	g.proposes(53, nil)
	g.writes(53, 3, true)
	g.tries(52, 3, slashing.ErrOffPlan)
	g.tries(54, 3, slashing.ErrOffPlan)
	g.tries(53, 2, slashing.ErrOffPlan)
	g.tries(53, 4, slashing.ErrOffPlan)
	g.tries(43, 3, slashing.ErrAwaitingPlan)
	g.tries(63, 3, slashing.ErrAwaitingPlan)
	g.tries(53, 3, nil)
	g.tries(53, 3, slashing.ErrConflict)
}

func TestAPlanIsNeverReplacedInItsEpochOrByAnEarlierOne(t *testing.T) {
	g := newGuardRig(t)
	g.writes(0, 0, true)
	g.writes(1, 0, false)
	g.writes(53, 3, true)
	g.writes(53, 3, false)
	g.writes(54, 4, false)
	g.writes(43, 3, false)
	g.successor().writes(43, 3, false)
	g.tries(53, 3, nil)
	g.writes(60, 3, true)
}

func TestAPlanIsForOneValidatorAndGeneration(t *testing.T) {
	for name, plan := range map[string]func(guardRig){
		"written": func(g guardRig) { g.writes(53, 3, true) },
		"adopted": func(g guardRig) { g.Adopt(g.validator, slashing.Plan{Slot: 53, Source: 3}) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGuardRig(t)
			plan(g)
			g.successor().tries(53, 3, slashing.ErrAwaitingPlan)
			guardRig{g.Guard, t, &cluster.Validator{Pool: tidewell, Operators: members, PublicKey: tbls.PublicKey{2}}}.tries(53, 3, slashing.ErrAwaitingPlan)
			g.tries(53, 3, nil)
		})
	}
}

func TestAnOlderGenerationDoesNotTakeItsEpochBack(t *testing.T) {
	g := newGuardRig(t)
	g.writes(53, 3, true)
	g.successor().writes(54, 3, true)
	g.writes(55, 3, false)
}

func TestAnAdoptedPlanGoesFirstUntilTheGuardCloses(t *testing.T) {
	g := newGuardRig(t)
	g.writes(55, 3, true)
	g.Adopt(g.validator, slashing.Plan{Slot: 53, Source: 3})
	g.tries(55, 3, slashing.ErrOffPlan)
	g.tries(63, 3, slashing.ErrAwaitingPlan)
	g.Close()
	g.OpenFrom(0)
	g.tries(53, 3, slashing.ErrOffPlan)
	g.tries(55, 3, nil)
}

func TestNoPlanIsWrittenOutsideItsGeneration(t *testing.T) {
	g := newGuardRig(t)
	g.validator.LowWatermark = duty.Watermark{Source: 3, Target: 5, Slot: 50}
	g.writes(49, 3, false)
	g.writes(50, 2, false)
	g.caps(4, 7, nil)
	g.writes(70, 4, false)
	g.writes(69, 5, false)
	g.writes(69, 4, true)
}

func TestWrittenPlansOutliveRestartsAndAdoptedOnesDoNotReplaceThem(t *testing.T) {
	fs, g := memdisk.New(), newGuardRig(t).successor()
	g.Guard = guardOn(t, fs)
	g.writes(43, 2, true)
	g.writes(53, 3, true)
	g.proposes(50, nil) // a later entry for the same validator
	g.Adopt(g.validator, slashing.Plan{Slot: 54, Source: 4})
	noError(t, g.Commit())
	for range 2 { // the second start reads a log that the first has rewritten
		fs = fs.Durable()
		g.Guard = guardOn(t, fs)
		g.writes(54, 4, false)
		g.tries(54, 4, slashing.ErrOffPlan)
	}
	g.tries(53, 3, nil)
}
