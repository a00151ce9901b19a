package audit

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// graceMS is the format's one second: for an operator to come back, and for a partial to arrive.
const graceMS = 1000

// timeline knows who was faulty or recovering, and when.
type timeline struct {
	cluster   *record.Cluster
	chain     *duty.Chain
	slots     map[duty.Slot]record.Slot  // the measured ones
	faults    map[uint32]scenario.Faults // by operator
	outages   map[uint32][]outage        // by operator
	byzantine map[uint32]bool            // at any time
}

// outage is a kill, a pause or a wrong clock, after which an operator has to catch up.
type outage struct {
	fromMS      int64
	backSlot    duty.Slot // the format's k: the slot that holds the moment one second after its end
	recoveredBy duty.Slot // from here on the source has moved far enough that it needs no peers
}

func newTimeline(cluster *record.Cluster, slots []record.Slot, faults scenario.Faults) (*timeline, error) {
	if cluster.Slots < 1 || cluster.SlotMS < 1 || cluster.SlotsPerEpoch < 1 || cluster.DeadlineMS < 1 {
		return nil, fmt.Errorf("%s: slots, slot_ms, slots_per_epoch and deadline_ms must all be above 0", record.ClusterFile)
	}
	t := &timeline{
		cluster: cluster, chain: cluster.Chain(), byzantine: faults.Byzantine(),
		slots: map[duty.Slot]record.Slot{}, faults: map[uint32]scenario.Faults{}, outages: map[uint32][]outage{},
	}
	for _, s := range slots {
		if s.Slot >= cluster.FirstSlot && s.Slot < t.endSlot() {
			t.slots[s.Slot] = s
		}
	}
	if len(t.slots) != cluster.Slots {
		return nil, fmt.Errorf("%s has %d of the %d measured slots", record.Slots, len(t.slots), cluster.Slots)
	}
	for _, f := range faults {
		if !f.Do.Known() || f.ToMS < f.FromMS {
			return nil, fmt.Errorf("%s: operator %d's %q is no known event, or ends before it starts", record.Faults, f.Operator, f.Do)
		}
		t.faults[f.Operator] = append(t.faults[f.Operator], f)
	}
	for _, f := range faults.Doing(scenario.Kill, scenario.Pause, scenario.Clock) {
		t.outages[f.Operator] = append(t.outages[f.Operator], t.newOutage(f))
	}
	return t, nil
}

// Able returns the test of whether at most f of a committee's members are faulty or recovering for a measured slot.
func Able(cluster *record.Cluster, slots []record.Slot, faults scenario.Faults) (func(members []uint32, s duty.Slot) bool, error) {
	t, err := newTimeline(cluster, slots, faults)
	if err != nil {
		return nil, err
	}
	return func(members []uint32, s duty.Slot) bool {
		c := t.newCommittee(members)
		return troubled(t.advance(&c, s)) <= tolerance(members)
	}, nil
}

func (t *timeline) newOutage(f scenario.Fault) outage {
	back := duty.Slot(max(f.ToMS+graceMS-t.cluster.GenesisMS, 0) / t.cluster.SlotMS)
	epoch := t.chain.EpochOf(back)
	recovered := max(t.chain.FirstSlot(epoch+1), t.cluster.FirstSlot)
	for recovered < t.endSlot() && t.slots[recovered].SourceEpoch+1 < epoch {
		recovered = t.chain.FirstSlot(t.chain.EpochOf(recovered) + 1)
	}
	return outage{f.FromMS, back, recovered}
}

// endSlot is the first slot after the measured ones.
func (t *timeline) endSlot() duty.Slot { return t.cluster.FirstSlot + duty.Slot(t.cluster.Slots) }

// around returns an operator's faults that cover any moment from the start of the slot before s to the deadline of s.
func (t *timeline) around(operator uint32, s duty.Slot) scenario.Faults {
	from, to := t.cluster.StartMS(s)-t.cluster.SlotMS, t.cluster.DueMS(s)
	return t.faults[operator].Where(func(f scenario.Fault) bool { return f.Touches(from, to) })
}

func unhealthy(f scenario.Fault) bool { return f.Do.CountsAs() != scenario.Healthy }

// condition is whether a member of a committee is healthy, faulty or recovering for one slot.
type condition int

const (
	healthy condition = iota
	faulty
	recovering
)

// committee follows one set of operators through the run, since they recover with each other's help.
type committee struct {
	members    []uint32
	next       duty.Slot   // the first slot not yet followed
	now        []condition // in the slot before that
	lastChance []duty.Slot // the latest slot in which each member could have caught up
}

func (t *timeline) newCommittee(members []uint32) committee {
	return committee{members, t.cluster.FirstSlot, make([]condition, len(members)), make([]duty.Slot, len(members))}
}

// advance returns each member's condition for a measured slot. Slots must be asked for in rising order.
func (t *timeline) advance(c *committee, slot duty.Slot) []condition {
	for ; c.next <= slot; c.next++ {
		for k, id := range c.members {
			c.now[k] = t.condition(id, c.next, c.lastChance[k])
		}
		// A recovering member is not healthy, so the healthy members are all others.
		enough := len(c.members)-troubled(c.now) >= threshold(c.members)
		for k := range c.members {
			if enough && c.now[k] == recovering {
				c.lastChance[k] = c.next
			}
		}
	}
	return c.now
}

func (t *timeline) condition(operator uint32, s, lastChance duty.Slot) condition {
	if slices.ContainsFunc(t.around(operator, s), unhealthy) {
		return faulty
	}
	for _, b := range t.outages[operator] {
		if b.fromMS <= t.cluster.DueMS(s) && lastChance <= b.backSlot && s < b.recoveredBy {
			return recovering
		}
	}
	return healthy
}

// troubled counts the members that are faulty or recovering.
func troubled(conditions []condition) (n int) {
	for _, c := range conditions {
		if c != healthy {
			n++
		}
	}
	return n
}
