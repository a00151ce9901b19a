package audit

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestWhatAPlainClientMakesOfEachFault(t *testing.T) {
	whole := func(do scenario.Action, details scenario.Details) scenario.Fault {
		f := fault(1, do, at(1, 0), at(8, 0))
		f.Details = details
		return f
	}
	const missed, wrongTarget, wrongHead = -40.0 / 54, -12.0 / 54, 40.0 / 54
	for _, c := range []struct {
		name        string
		fault       scenario.Fault
		block, vote float64
	}{
		{"dead", whole(scenario.Kill, scenario.Details{}), 0, missed},
		{"back in time", fault(1, scenario.Kill, at(1, 0), at(5, 100)), 1, 1},
		{"half cut off", whole(scenario.Cut, scenario.Details{}), 1, 1},
		{"a slow node", whole(scenario.SlowNode, scenario.Details{DelayMS: deadlineMS / 4}), 1, 1},
		{"a slower node", whole(scenario.SlowNode, scenario.Details{DelayMS: deadlineMS / 2}), 0, missed},
		{"a slow disk", whole(scenario.SlowDisk, scenario.Details{DelayMS: deadlineMS}), 0, missed},
		{"a late block", whole(scenario.LateBlock, scenario.Details{LagMS: deadlineMS}), 1, wrongHead},
		{"a node that lags by slots", whole(scenario.LateBlock, scenario.Details{LagMS: at(3, 0) - at(0, 0)}), 0, wrongTarget},
	} {
		cluster, slots, faults := clock(8), finalisingSlots(8), scenario.Faults{c.fault}
		line, err := NewTimeline(&cluster, slots, importsOf(slots, faults), faults)
		if err != nil {
			t.Fatal(err)
		}
		r := &run{Timeline: line, scenario: scenario.Default()}
		pay := func(kind record.Kind) float64 {
			return r.plainTakings(1, record.Duty{Kind: kind, Slot: slots[5].Slot}).pay(kind)
		}
		if block, vote := pay(record.Proposal), pay(record.Attestation); block != c.block || vote != c.vote {
			t.Errorf("%s: a block earns %v and an attestation %v, want %v and %v", c.name, block, vote, c.block, c.vote)
		}
	}
}
