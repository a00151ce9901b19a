package audit

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestABrokenRouteCountsAgainstAsFewMembersAsExplainIt(t *testing.T) {
	cut := func(operator uint32, peers ...uint32) scenario.Fault {
		f := fault(operator, scenario.Cut, at(3, 0), at(4, 0))
		f.Peers = peers
		return f
	}
	away := fault(4, scenario.Isolate, at(0, 0), at(8, 0))
	for _, c := range []struct {
		name             string
		faults           scenario.Faults
		faulty, troubled int
	}{
		{"to another committee", scenario.Faults{cut(1, 5), cut(6, 2)}, 0, 0},
		{"between two members", scenario.Faults{cut(1, 2), cut(2, 1)}, 1, 1},
		{"from one member to all", scenario.Faults{cut(1, 2, 3, 4)}, 1, 1},
		{"from all to one member", scenario.Faults{cut(2, 1), cut(3, 1), cut(4, 1)}, 1, 1},
		{"two with no end in common", scenario.Faults{cut(1, 2), cut(3, 4)}, 2, 2},
		{"to a faulty member", scenario.Faults{away, cut(1, 4), cut(4, 2)}, 1, 1},
		{"beside a faulty member", scenario.Faults{away, cut(1, 2)}, 2, 2},
		{"to a recovering member", scenario.Faults{fault(4, scenario.Kill, at(1, 0), at(1, 500)), cut(1, 4)}, 1, 1},
		{"from a recovering member", scenario.Faults{fault(1, scenario.Kill, at(1, 0), at(1, 500)), cut(1, 4)}, 1, 1},
	} {
		cluster := clock(8)
		line, err := NewTimeline(&cluster, finalisingSlots(8), nil, c.faults)
		if err != nil {
			t.Fatal(err)
		}
		members := []uint32{1, 2, 3, 4}
		if got := line.conditions(members, vote(3).Slot); count(got, faulty) != c.faulty || troubled(got) != c.troubled {
			t.Errorf("%s: the conditions are %v, want %d faulty of %d troubled", c.name, got, c.faulty, c.troubled)
		}
		if later := line.conditions(members, vote(5).Slot); later[0] == faulty || later[1] == faulty || later[2] == faulty {
			t.Errorf("%s: a slot after the cut, the conditions are still %v", c.name, later)
		}
	}
}
