package audit

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestFaultyAndRecovering(t *testing.T) {
	fault := func(operator uint32, do scenario.Action, fromMS, toMS int64) scenario.Fault {
		return scenario.Fault{Operator: operator, Do: do, FromMS: fromMS, ToMS: toMS}
	}
	kill := func(operator uint32) scenario.Fault { return fault(operator, scenario.Kill, at(1, 0), at(1, 500)) }
	cases := []struct {
		name    string
		members int
		faults  scenario.Faults
		stalled int    // measured slots in which the source stands at epoch 7
		want    string // operator 1 in each slot: healthy (.), faulty (F) or recovering (r)
	}{
		{"from the deadline", 4, scenario.Faults{fault(1, scenario.Slow, at(2, deadlineMS), at(3, 0))}, 0, "..FF........"},
		{"from just after it", 4, scenario.Faults{fault(1, scenario.Slow, at(2, deadlineMS+1), at(3, 0))}, 0, "...F........"},
		{"just into the next slot", 4, scenario.Faults{fault(1, scenario.Lie, at(2, 0), at(3, 1))}, 0, "..FFF......."},
		{"healthy events", 4, scenario.Faults{fault(1, scenario.LateBlock, at(0, 0), at(9, 0)), fault(1, scenario.Pin, at(0, 0), at(9, 0))}, 0, "............"},
		{"kill", 4, scenario.Faults{kill(1)}, 12, ".FFr........"},
		{"pause", 4, scenario.Faults{fault(1, scenario.Pause, at(1, 0), at(1, 500))}, 12, ".FFr........"},
		{"clock", 4, scenario.Faults{fault(1, scenario.Clock, at(1, 0), at(2, 0))}, 12, ".FFr........"},
		{"one second on is the next slot", 4, scenario.Faults{fault(1, scenario.Kill, at(2, 0), at(3, -1000))}, 12, "..FFr......."},
		{"and the next epoch", 4, scenario.Faults{fault(1, scenario.Kill, at(3, 0), at(4, -1000))}, 0, "...FFr......"},
		{"or not quite", 4, scenario.Faults{fault(1, scenario.Kill, at(3, 0), at(4, -1001))}, 0, "...FF......."},
		{"a peer is away", 4, scenario.Faults{kill(1), fault(2, scenario.Isolate, at(0, 0), at(5, 0))}, 12, ".FFrrrr....."},
		{"one of seven is away", 7, scenario.Faults{kill(1), fault(2, scenario.Isolate, at(0, 0), at(5, 0))}, 12, ".FFr........"},
		{"it is faulty again", 4, scenario.Faults{kill(1), fault(1, scenario.Slow, at(3, 0), at(5, 0))}, 12, ".FFFFFr....."},
		{"two wait for the epoch", 4, scenario.Faults{kill(1), kill(2)}, 0, ".FFr........"},
		{"two wait for finality", 4, scenario.Faults{kill(1), kill(2)}, 8, ".FFrrrrr...."},
		{"two wait for ever", 4, scenario.Faults{kill(1), kill(2)}, 12, ".FFrrrrrrrrr"},
		{"twice", 4, scenario.Faults{kill(1), fault(1, scenario.Pause, at(6, 0), at(6, 1))}, 12, ".FFr..FFr..."},
	}
	for _, c := range cases {
		cluster, slots := clock(12), finalisingSlots(12)
		for s := range c.stalled {
			slots[s].SourceEpoch = 7
		}
		line, err := newTimeline(&cluster, slots, c.faults)
		if err != nil {
			t.Fatal(err)
		}
		members := line.newCommittee([]uint32{1, 2, 3, 4, 5, 6, 7}[:c.members])
		var got strings.Builder
		for _, s := range slots {
			got.WriteByte(".Fr"[line.advance(&members, s.Slot)[0]])
		}
		if got.String() != c.want {
			t.Errorf("%s: got %s, want %s", c.name, &got, c.want)
		}
	}
}

// A source of E - 1 is enough, so a stall that begins after the fault does not hold an operator back.
func TestRecoveryNeedsOnlyTheSourceOfItsOwnEpoch(t *testing.T) {
	cluster, slots := clock(8), finalisingSlots(8)
	for s := range slots {
		slots[s].SourceEpoch = 9
	}
	line, err := newTimeline(&cluster, slots, nil)
	if err != nil {
		t.Fatal(err)
	}
	if got := line.newOutage(scenario.Fault{ToMS: at(1, 0)}); got.recoveredBy != firstSlot+slotsPerEpoch {
		t.Errorf("recovers by itself in slot %d", got.recoveredBy)
	}
}
