package audit

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestEachMissHasItsCause(t *testing.T) {
	for want, plant := range map[Cause]func(*fixture){
		AskedTwice:    func(f *fixture) { f.perform(1, vote(1)); f.owe(1, vote(2)) },
		TooManyFaulty: func(f *fixture) { f.fault(2, scenario.Slow, at(1, 0), at(1, 1)) },
		Late:          func(f *fixture) { f.land(1, vote(1), deadlineMS+1) },
		NeverCame:     func(f *fixture) { f.run.NoPartials, f.partials = true, nil },
		NobodySigned:  func(*fixture) {},
		TooFewSigned:  func(f *fixture) { f.release(1, vote(1), 200, 2, 3) },
		NotCombined:   func(f *fixture) { f.release(1, vote(1), 200, 2, 3, 4) },
	} {
		f := newFixture(t, 4, 4, 4)
		f.fault(1, scenario.Slow, at(0, 0), at(4, 0))
		f.fault(3, scenario.LateBlock, at(0, 0), at(4, 0))
		f.miss(1, vote(1))
		plant(f)
		missed := slices.DeleteFunc(f.expect().Outcomes, func(o Outcome) bool { return o.Miss == nil })
		if len(missed) != 1 || missed[0].Miss.Cause != want || !slices.Equal(missed[0].Miss.Troubles, []string{"slow"}) {
			t.Errorf("%s: got %d misses, the first %+v", want, len(missed), missed[0].Miss)
		}
	}
}

func TestAMissNamesARecoveringMember(t *testing.T) {
	f := newFixture(t, 4, 4, 4)
	f.fault(1, scenario.Slow, at(0, 0), at(4, 0))
	f.fault(2, scenario.Pause, at(0, 5000), at(0, 6000))
	f.miss(3, vote(3))
	missed := slices.DeleteFunc(f.expect().Outcomes, func(o Outcome) bool { return o.Miss == nil })
	if len(missed) != 1 || !slices.Equal(missed[0].Miss.Troubles, []string{"recovering", "slow"}) {
		t.Errorf("got %d misses, the first %+v", len(missed), missed[0].Miss)
	}
}
