package requests

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
)

func speedOf(mbit uint64) keyapi.Speed {
	return keyapi.Speed{BytesPerSecond: mbit * 1e6 / 8 * 9 / 10, RoundTrip: 50 * time.Millisecond, ProcessorPercent: 200}
}

// Half of 600 operators have 20 Mbit/s, so one committee of four in 16 is fast.
func TestAPlanPrefersFastCommitteesButNoClaimDrawsManyKeys(t *testing.T) {
	c, speeds := madeUp(40_000), Speeds{}
	for id := cluster.OperatorID(1); id <= 600; id++ {
		speeds[id] = speedOf([]uint64{20, 200}[id%2])
	}
	blind, _ := speeds.Predict(c.Plan(MostCap), mandate.UsualLeaves)
	c.Speeds = speeds
	plan := c.Plan(MostCap)
	chosen, _ := speeds.Predict(plan, mandate.UsualLeaves)
	if t.Logf("%v by speed, and %v without", chosen, blind); len(plan.Targets) != 157 || chosen > blind*2/3 {
		t.Errorf("the plan has %d targets", len(plan.Targets))
	}

	liars := []cluster.OperatorID{1, 3, 5, 7}
	for id := range speeds {
		if speeds[id] = speedOf(20); slices.Contains(liars, id) {
			speeds[id] = keyapi.Speed{BytesPerSecond: math.MaxUint64, RoundTrip: -1, ProcessorPercent: math.MaxUint32}
		}
	}
	for _, s := range c.Stakes[:100] {
		s.Members = liars
	}
	theirs := slices.DeleteFunc(c.Plan(MostCap).Targets, func(t *Target) bool { return !slices.Contains(t.Members, liars[0]) })
	if len(theirs) > 3 {
		t.Errorf("four operators that claim any speed get %d keys", len(theirs))
	}
}

func TestAPredictionNamesWhomItLacks(t *testing.T) {
	c := compounding(32)
	c.Stakes[0].Members = []cluster.OperatorID{1, 2, 3, 4}
	plan := c.Plan(MostCap)
	if took, lacking := Speeds(nil).Predict(plan, mandate.UsualLeaves); took != 0 || len(lacking) != 4 {
		t.Errorf("with no speed: %v, lacking %v", took, lacking)
	}
	took, lacking := Speeds{1: speedOf(1000), 2: speedOf(20), 4: speedOf(100)}.Predict(plan, mandate.UsualLeaves)
	if took.Round(time.Hour) != 35*time.Hour || !slices.Equal(lacking, []cluster.OperatorID{3}) {
		t.Errorf("%v, lacking %v", took, lacking)
	}
}
