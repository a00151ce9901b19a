package audit

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestAnAbsenceIsOwedOnlyAnEpochThatNoCopyCanOwn(t *testing.T) {
	for span, want := range map[[2]int64][]Rule{
		{500, 2400}: {Liveness}, {-600, 900}: {Liveness}, {499, 2400}: nil, {-1000, 900}: nil, {-3000, 900}: nil,
	} {
		f := newFixture(t, 4, 4, 8)
		for i := range uint32(2) {
			f.fault(i+1, scenario.Pause, at(4, span[0]), at(4, span[1]))
			f.faults[i].Only = scenario.OnlyWorker
		}
		f.miss(2, vote(6))
		f.miss(3, vote(7))
		f.expect(want...)
	}
}

func TestAProvenStartExcusesNoMiss(t *testing.T) {
	for name, c := range map[string]struct {
		do   scenario.Action
		only string
		want []Rule
	}{
		"workers are paused":                  {scenario.Pause, scenario.OnlyWorker, []Rule{Liveness}},
		"keepers too":                         {scenario.Pause, "", nil},
		"workers are killed while they write": {scenario.Kill, scenario.OnlyWorker, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, 4, 8)
			f.fault(1, c.do, at(0, 5000), at(0, 5001))
			f.fault(2, c.do, at(0, 5000), at(0, 5001))
			f.faults[0].Only, f.faults[1].Only = c.only, c.only
			f.miss(2, vote(2))
			f.miss(3, vote(3))
			if r := f.expect(c.want...).Report; r.Eligible != 10 {
				t.Errorf("%d duties are eligible, and the format counts 10", r.Eligible)
			}
		})
	}
}
