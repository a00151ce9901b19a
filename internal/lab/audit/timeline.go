package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// graceMS is the format's one second: for an operator to come back, and for a partial to arrive.
const graceMS = 1000

// Timeline knows who was faulty, recovering or behind, and when. The audit and the simulation both judge by it.
type Timeline struct {
	cluster       *record.Cluster
	chain         *duty.Chain
	slots         map[duty.Slot]record.Slot  // the measured ones
	faults        map[uint32]scenario.Faults // by operator, without the healthy clocks
	cuts          map[uint32]scenario.Faults // those of them that break routes
	healthyClocks scenario.Faults
	absences      map[uint32][]absence // by operator, in the order in which they began
	byzantine     map[uint32]bool      // at any time

	slotOfBlock map[duty.Root]duty.Slot // of the measured slots' blocks, orphans too
	imported    map[nodeSlot]int64      // when each node imported each of those
	unhanded    *Timeline               // knows only of blocks, as the nodes would have had them by gossip alone

	attested  map[duty.ValidatorIndex]duty.Epoch // of each validator's latest attestation that was classified
	anchors   map[duty.ValidatorIndex]duty.Epoch // of the leanXMSS keys
	takeovers map[duty.ValidatorIndex][]takeover // by their later generations
}

// absence is a kill, a pause or a faulty clock. Unless the absence was short, the operator then has to catch up.
type absence struct {
	fromMS          int64
	backSlot        duty.Slot // the format's k: the slot that holds the moment one second after its end
	recoveredBy     duty.Slot // from here on the source has moved far enough that the operator needs no peers
	shortIfPrepared bool
	provable        bool // the keeper must prove the start, unless an unproven one came just before
}

// NewTimeline reads only the clock and the block size from cluster. The faults must be on that clock.
func NewTimeline(
	cluster *record.Cluster, slots []record.Slot, imports []record.Import, faults scenario.Faults,
) (*Timeline, error) {
	if cluster.Slots < 1 || cluster.SlotMS < 1 || cluster.SlotsPerEpoch < 1 || cluster.DeadlineMS < 1 {
		return nil, fmt.Errorf("%s: slots, slot_ms, slots_per_epoch and deadline_ms must all be above 0", record.ClusterFile)
	}
	t := &Timeline{
		cluster: cluster, chain: cluster.Chain(), byzantine: faults.Byzantine(cluster.SlotMS), attested: map[duty.ValidatorIndex]duty.Epoch{},
		slots: map[duty.Slot]record.Slot{}, faults: map[uint32]scenario.Faults{}, absences: map[uint32][]absence{},
		cuts: map[uint32]scenario.Faults{},
	}
	for _, s := range slots {
		if s.Slot >= cluster.FirstSlot && s.Slot < t.endSlot() {
			t.slots[s.Slot] = s
		}
	}
	if len(t.slots) != cluster.Slots {
		return nil, fmt.Errorf("%s has %d of the %d measured slots", record.Slots, len(t.slots), cluster.Slots)
	}
	t.indexBlocks(imports)
	t.healthyClocks, faults = faults.SplitHealthyClocks(cluster.SlotMS)
	slices.SortStableFunc(faults, func(a, b scenario.Fault) int { return cmp.Compare(a.FromMS, b.FromMS) })
	for _, f := range faults {
		if !f.Do.Known() || f.ToMS < f.FromMS {
			return nil, fmt.Errorf("%s: operator %d's %q is no known event, or ends before it starts", record.Faults, f.Operator, f.Do)
		}
		t.faults[f.Operator] = append(t.faults[f.Operator], f)
		if f.Do.CutsRoute() {
			t.cuts[f.Operator] = append(t.cuts[f.Operator], f)
		}
	}
	for _, f := range faults.Doing(scenario.Kill, scenario.Pause, scenario.Clock) {
		t.absences[f.Operator] = append(t.absences[f.Operator], t.newAbsence(f))
	}
	return t, nil
}

// Able returns the test of whether at most f of a committee's members are faulty or recovering for a measured slot.
func Able(cluster *record.Cluster, slots []record.Slot, faults scenario.Faults) (func(members []uint32, s duty.Slot) bool, error) {
	t, err := NewTimeline(cluster, slots, nil, faults)
	if err != nil {
		return nil, err
	}
	return func(members []uint32, s duty.Slot) bool {
		return troubled(t.conditions(members, s)) <= tolerance(members)
	}, nil
}

func (t *Timeline) newAbsence(f scenario.Fault) absence {
	backMS, aheadMS := f.ToMS+graceMS, int64(0)
	for _, clock := range t.healthyClocks.Of(f.Operator).At(backMS) {
		aheadMS += clock.OffsetMS
	}
	back := t.slotAt(backMS + max(aheadMS, 0))
	epoch := t.chain.EpochOf(back)
	recovered := max(t.chain.FirstSlot(epoch+1), t.cluster.FirstSlot)
	for recovered < t.endSlot() && t.slots[recovered].SourceEpoch+1 < epoch {
		recovered = t.chain.FirstSlot(t.chain.EpochOf(recovered) + 1)
	}
	backBeforeLastSlot := t.chain.EpochOf(back+1) == t.chain.EpochOf(t.slotAt(f.FromMS))
	farOff := f.Do == scenario.Clock && slices.Concat(t.faults[f.Operator], t.healthyClocks).SkewMS(f) >= t.cluster.SlotMS
	return absence{f.FromMS, back, recovered, backBeforeLastSlot && !f.LosesDisk() && !farOff, t.isProvable(f)}
}

func (t *Timeline) slotAt(ms int64) duty.Slot {
	return duty.Slot(max(ms-t.cluster.GenesisMS, 0) / t.cluster.SlotMS)
}

// endSlot is the first slot after the measured ones.
func (t *Timeline) endSlot() duty.Slot { return t.cluster.FirstSlot + duty.Slot(t.cluster.Slots) }

// around returns an operator's faults that cover any moment from the start of the slot before s to the deadline of s.
func (t *Timeline) around(operator uint32, s duty.Slot) scenario.Faults {
	from, to := t.cluster.StartMS(s)-t.cluster.SlotMS, t.cluster.DueMS(s)
	return t.faults[operator].Where(func(f scenario.Fault) bool { return f.Touches(from, to) })
}

func unhealthy(f scenario.Fault) bool {
	return f.Do.CountsAs() != scenario.Healthy && f.Do != scenario.ExecutionDown && !f.Do.CutsRoute()
}

// lacksExecution reports whether a member is faulty for a slot through execution_down. It needs its execution node only
// to check a start. So the event counts from an absence of any member that it overlaps, to its own end.
func (t *Timeline) lacksExecution(operator uint32, members []uint32, s duty.Slot) bool {
	for _, down := range t.around(operator, s).Doing(scenario.ExecutionDown) {
		overlaps := func(f scenario.Fault) bool { return f.Touches(down.FromMS, min(down.ToMS-1, t.cluster.DueMS(s))) }
		for _, id := range members {
			if slices.ContainsFunc(t.faults[id].Doing(scenario.Kill, scenario.Pause, scenario.Clock), overlaps) {
				return true
			}
		}
	}
	return false
}

// condition is whether a member of a committee is healthy, faulty or recovering for one slot.
type condition int

const (
	healthy condition = iota
	faulty
	recovering
)

// committee follows one set of operators through the run, since they recover with each other's help.
type committee struct {
	members []uint32
	next    duty.Slot   // the first slot not yet followed
	now     []condition // in the slot before that
	pasts   []past
}

// past is what a member's condition in one committee depends on, besides its faults of the moment.
type past struct {
	prepared   bool      // for the current epoch, so that an absence can be short
	begun      int       // how many of its absences have begun
	longest    *absence  // of those that were not short, the one that ends last
	doubtEnds  duty.Slot // the latest recoveredBy of its unproven starts
	lastChance duty.Slot // the latest slot in which the member could have caught up
}

func (t *Timeline) newCommittee(members []uint32) committee {
	return committee{members, t.cluster.FirstSlot, make([]condition, len(members)), make([]past, len(members))}
}

// conditions returns each member's condition for a measured slot. It follows the run from its start, where advance carries on.
func (t *Timeline) conditions(members []uint32, slot duty.Slot) []condition {
	c := t.newCommittee(members)
	return t.advance(&c, slot)
}

// advance returns each member's condition for a measured slot. Slots must be asked for in rising order.
func (t *Timeline) advance(c *committee, slot duty.Slot) []condition {
	for ; c.next <= slot; c.next++ {
		for k, id := range c.members {
			c.now[k] = t.follow(id, c.members, &c.pasts[k], c.next)
		}
		blamed := t.blameForRoutes(c.members, c.now, c.next)
		for k := range c.members {
			if blamed>>k&1 == 1 {
				c.now[k] = faulty
				c.pasts[k].prepared = c.pasts[k].prepared && c.next >= t.firstOfEpoch(c.next)+2
			}
		}
		// A recovering member is not healthy, so the healthy members are all others.
		enough := len(c.members)-troubled(c.now) >= threshold(c.members)
		for k := range c.members {
			if enough && c.now[k] == recovering {
				c.pasts[k].lastChance = c.next
			}
		}
	}
	return c.now
}

// follow takes one member's past on to the deadline of slot s, and returns the member's condition for s.
func (t *Timeline) follow(operator uint32, members []uint32, p *past, s duty.Slot) (now condition) {
	if slices.ContainsFunc(t.around(operator, s), unhealthy) || t.lacksExecution(operator, members, s) {
		now = faulty
	}
	intoEpoch := s - t.chain.FirstSlot(t.chain.EpochOf(s))
	if intoEpoch < 2 && now == faulty {
		p.prepared = false
	}
	for all := t.absences[operator]; p.begun < len(all) && all[p.begun].fromMS <= t.cluster.DueMS(s); p.begun++ {
		a := &all[p.begun]
		if !a.provable || t.slotAt(a.fromMS) < p.doubtEnds {
			p.doubtEnds = max(p.doubtEnds, a.recoveredBy)
		}
		if !p.prepared || !a.shortIfPrepared {
			if p.prepared = false; p.longest == nil || a.backSlot > p.longest.backSlot {
				p.longest = a
			}
		}
	}
	if a := p.longest; now == healthy && a != nil && p.lastChance <= a.backSlot && s < a.recoveredBy {
		now = recovering
	}
	if intoEpoch == 0 {
		p.prepared = now == healthy
	}
	return now
}

// troubled counts the members that are faulty or recovering.
func troubled(conditions []condition) int { return len(conditions) - count(conditions, healthy) }

func count(conditions []condition, wanted condition) (n int) {
	for _, c := range conditions {
		if c == wanted {
			n++
		}
	}
	return n
}
