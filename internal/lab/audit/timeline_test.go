package audit

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func fault(operator uint32, do scenario.Action, fromMS, toMS int64) scenario.Fault {
	return scenario.Fault{Operator: operator, Do: do, FromMS: fromMS, ToMS: toMS}
}

// skewed returns a clock event of operator 1.
func skewed(offsetMS, fromMS, toMS int64) scenario.Fault {
	f := fault(1, scenario.Clock, fromMS, toMS)
	f.OffsetMS = offsetMS
	return f
}

// story returns operator 1's condition in each slot: healthy (.), faulty (F) or recovering (r).
func story(t *testing.T, cluster record.Cluster, slots []record.Slot, members int, faults scenario.Faults) string {
	line, err := NewTimeline(&cluster, slots, nil, faults)
	if err != nil {
		t.Fatal(err)
	}
	c := line.newCommittee([]uint32{1, 2, 3, 4, 5, 6, 7}[:members])
	var got strings.Builder
	for _, s := range slots {
		got.WriteByte(".Fr"[line.advance(&c, s.Slot)[0]])
	}
	return got.String()
}

func TestFaultyAndRecovering(t *testing.T) {
	kill := func(operator uint32) scenario.Fault { return fault(operator, scenario.Kill, at(1, 0), at(1, 500)) }
	blind := fault(1, scenario.ExecutionDown, at(0, 0), at(5, 0))
	cases := []struct {
		name    string
		members int
		faults  scenario.Faults
		stalled int // measured slots in which the source stands at epoch 7
		want    string
	}{
		{"from the deadline", 4, scenario.Faults{fault(1, scenario.Slow, at(2, deadlineMS), at(3, 0))}, 0, "..FF........"},
		{"from just after it", 4, scenario.Faults{fault(1, scenario.Slow, at(2, deadlineMS+1), at(3, 0))}, 0, "...F........"},
		{"just into the next slot", 4, scenario.Faults{fault(1, scenario.Lie, at(2, 0), at(3, 1))}, 0, "..FFF......."},
		{"healthy events", 4, scenario.Faults{fault(1, scenario.LateBlock, at(0, 0), at(9, 0)), fault(1, scenario.Pin, at(0, 0), at(9, 0))}, 0, "............"},
		{"kill", 4, scenario.Faults{kill(1)}, 12, ".FFr........"},
		{"pause", 4, scenario.Faults{fault(1, scenario.Pause, at(1, 0), at(1, 500))}, 12, ".FFr........"},
		{"clock", 4, scenario.Faults{skewed(500, at(1, 0), at(2, 0))}, 12, ".FFr........"},
		{"one second on is the next slot", 4, scenario.Faults{fault(1, scenario.Kill, at(2, 0), at(3, -1000))}, 12, "..FFr......."},
		{"and the next epoch", 4, scenario.Faults{fault(1, scenario.Kill, at(3, 0), at(4, -1000))}, 0, "...FFr......"},
		{"or not quite", 4, scenario.Faults{fault(1, scenario.Kill, at(3, 0), at(4, -1001))}, 0, "...FF......."},
		{"a peer is away", 4, scenario.Faults{kill(1), fault(2, scenario.Isolate, at(0, 0), at(5, 0))}, 12, ".FFrrrr....."},
		{"one of seven is away", 7, scenario.Faults{kill(1), fault(2, scenario.Isolate, at(0, 0), at(5, 0))}, 12, ".FFr........"},
		{"it is faulty again", 4, scenario.Faults{kill(1), fault(1, scenario.Slow, at(3, 0), at(5, 0))}, 12, ".FFFFFr....."},
		{"two wait for the epoch", 4, scenario.Faults{kill(1), kill(2)}, 0, ".FFr........"},
		{"two wait for finality", 4, scenario.Faults{kill(1), kill(2)}, 8, ".FFrrrrr...."},
		{"two wait for ever", 4, scenario.Faults{kill(1), kill(2)}, 12, ".FFrrrrrrrrr"},
		{"no execution node", 4, scenario.Faults{blind, kill(5)}, 0, "............"},
		{"no execution node as a peer is killed", 4, scenario.Faults{blind, kill(2)}, 0, ".FFFFF......"},
		{"a peer is killed after that", 4, scenario.Faults{blind, fault(2, scenario.Kill, at(5, 0), at(6, 0))}, 0, "............"},
		{"twice", 4, scenario.Faults{kill(1), fault(1, scenario.Pause, at(7, 0), at(7, 1))}, 12, ".FFr...FFr.."},
	}
	for _, c := range cases {
		cluster, slots := clock(12), finalisingSlots(12)
		for s := range c.stalled {
			slots[s].SourceEpoch = 7
		}
		if got := story(t, cluster, slots, c.members, c.faults); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

// Epochs have eight slots here, and the chain never finalises.
func TestShortAbsencesAndHealthyClocks(t *testing.T) {
	kill := func(operator uint32, slot int, disk string) scenario.Fault {
		f := fault(operator, scenario.Kill, at(slot, 0), at(slot, 500))
		f.Disk = disk
		return f
	}
	blip := func(slot int) scenario.Fault { return kill(1, slot, scenario.DiskIntact) }
	backAt := func(ms int64) scenario.Fault { return fault(1, scenario.Pause, at(5, 0), ms) }
	always := func(offsetMS int64) scenario.Fault { return skewed(offsetMS, at(0, 0), at(16, 0)) }
	dead := fault(2, scenario.Kill, at(0, 0), at(16, 0))
	for _, c := range []struct {
		name   string
		faults scenario.Faults
		want   string
	}{
		{"a restart", scenario.Faults{blip(3)}, "...FF..........."},
		{"of everybody", scenario.Faults{blip(3), kill(2, 3, ""), kill(3, 3, ""), kill(4, 3, "")}, "...FF..........."},
		{"twice, beside a dead member", scenario.Faults{blip(2), blip(5), dead}, "..FF.FF........."},
		{"a power cut", scenario.Faults{kill(1, 3, scenario.DiskPowerLoss)}, "...FF..........."},
		{"an old disk", scenario.Faults{kill(1, 3, scenario.DiskStale)}, "...FFr.........."},
		{"an empty disk", scenario.Faults{kill(1, 3, scenario.DiskEmpty)}, "...FFr.........."},
		{"a corrupt disk", scenario.Faults{kill(1, 3, scenario.DiskCorrupt)}, "...FFr.........."},
		{"at the second slot's deadline", scenario.Faults{fault(1, scenario.Pause, at(1, deadlineMS), at(1, 5000))}, ".FFr............"},
		{"just after it", scenario.Faults{fault(1, scenario.Pause, at(1, deadlineMS+1), at(1, 5000))}, "..F............."},
		{"faulty for the first slot", scenario.Faults{fault(1, scenario.Slow, at(7, 5000), at(7, 5001)), blip(11)}, "........F..FFr.."},
		{"recovering in the first slot", scenario.Faults{kill(1, 6, scenario.DiskEmpty), blip(11)}, "......FFr..FFr.."},
		{"recovered just before it", scenario.Faults{kill(1, 5, scenario.DiskEmpty), blip(11)}, ".....FFr...FF..."},
		{"after an absence that was not short", scenario.Faults{blip(5), kill(1, 2, scenario.DiskEmpty)}, "..FFrFFr........"},
		{"after another fault", scenario.Faults{fault(1, scenario.Isolate, at(2, 0), at(2, 1)), blip(5)}, "..FF.FF........."},
		{"back before the last slot", scenario.Faults{backAt(at(7, -1001))}, ".....FFF........"},
		{"back in the last slot", scenario.Faults{backAt(at(7, -1000))}, ".....FFFr......."},
		{"back in the next epoch", scenario.Faults{backAt(at(10, 0))}, ".....FFFFFFr...."},
		{"in the last slot by a clock that is ahead", scenario.Faults{backAt(at(7, -1300)), always(300)}, ".....FFFr......."},
		{"a clock that is behind gains nothing", scenario.Faults{backAt(at(7, -1000)), always(-300)}, ".....FFFr......."},
		{"a healthy clock", scenario.Faults{always(-499)}, "................"},
		{"a clock off by under a slot", scenario.Faults{skewed(slotMS-1, at(3, 0), at(3, 1))}, "...FF..........."},
		{"a clock off by a slot", scenario.Faults{skewed(-slotMS, at(3, 0), at(3, 1))}, "...FFr.........."},
		{"offsets that add up to a slot", scenario.Faults{skewed(slotMS/2, at(3, 0), at(3, 1)), skewed(-slotMS/2, at(3, 1), at(3, 2))}, "...FFr.........."},
	} {
		cluster, slots := clock(16), finalisingSlots(16)
		cluster.SlotsPerEpoch = 8
		for s := range slots {
			slots[s].SourceEpoch = 0
		}
		if got := story(t, cluster, slots, 4, c.faults); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

// A source of E - 1 is enough, so a stall that begins after the fault does not hold an operator back.
func TestRecoveryNeedsOnlyTheSourceOfItsOwnEpoch(t *testing.T) {
	cluster, slots := clock(8), finalisingSlots(8)
	for s := range slots {
		slots[s].SourceEpoch = 9
	}
	line, err := NewTimeline(&cluster, slots, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	if got := line.newAbsence(scenario.Fault{ToMS: at(1, 0)}); got.recoveredBy != firstSlot+slotsPerEpoch {
		t.Errorf("recovers by itself in slot %d", got.recoveredBy)
	}
}
