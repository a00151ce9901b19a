package sim

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// In every range the members tell each other their clocks. The seeds from firstBehindSeed on restore one member with its
// clock and its nodes' all behind, and hide the blocks from it. Only its peers' clocks then keep it from signing again.
const firstBehindSeed = 15_000_000_000

// behindWindow is how long before its launch a slot may have begun, in which such a member still signs.
// It is what a peer's clock may be behind, and the longest that its word is on the way.
const behindWindow = 500*time.Millisecond + 300*time.Millisecond

// writeBehind has a member vote or propose, and then restores it to a moment at which it had planned and not yet signed.
func (a *scriptWriter) writeBehind(set []uint32) {
	slot := a.plan.SlotMS
	start, with := slot*(2+a.Int64N(int64(a.plan.Slots-3))), scenario.BaitDouble
	if proposals := a.proposalStarts(set); len(proposals) > 0 && a.oneIn(2) {
		start, with = pick(a.Rand, proposals...), scenario.BaitProposal
	}
	id := a.leaveOut(set, start)[0]
	a.allBehind, a.nodes[id] = id, []node{{local: true}}

	restoreAt := start + a.plan.DeadlineMS/2 + a.Int64N(2*slot)
	behind := a.during(scenario.Clock, restoreAt, 2*a.epochMS())
	behind.OffsetMS = start - restoreAt - 1500 - a.Int64N(pick(a.Rand, slot, a.epochMS()))
	late := a.during(scenario.LateBlock, max(restoreAt+behind.OffsetMS-slot, 0), 4*a.epochMS())
	late.LagMS = 4 * a.epochMS()
	a.add(a.restore(restoreAt, start), id)
	a.add(behind, id)
	a.add(late, id)
	a.add(a.bait(with, restoreAt, a.epochMS()), set...)
	a.enlist(set, pick(a.Rand, "false_history", "equivocate"))
}

// greet has a process and each that it sits with tell each other their clocks, as a new link or a start does.
func (p *process) greet() {
	var members []cluster.OperatorID
	for _, v := range p.honest.Cluster.Validators() {
		members = append(members, v.Operators...)
	}
	for _, id := range cluster.Union(members) {
		for _, peer := range []*process{p.machineOf(id).main, p.machineOf(id).twin} {
			if id != p.id && peer.serving() {
				p.tellClock(peer)
				peer.tellClock(p)
			}
		}
	}
}

// tellClock tries until the way is free. It draws nothing, so that it shifts no other draw.
func (p *process) tellClock(to *process) {
	p.After(0, func() {
		switch {
		case to.killed:
		case to.allBehind == uint32(to.id) && to.rolledBack && p.weather.Timely && p.plan.Seed%4 >= 2: // lost, so stamps stand in
		case p.cutOff(to.id, scenario.DirectionOut) || to.cutOff(p.id, scenario.DirectionIn) || to.under(scenario.Pause) || to == to.suspended:
			p.after(viewingTime, func() { p.tellClock(to) })
		default:
			wall := p.wall()
			if p.lies && p.allBehind != 0 { // it bears out any start, or none
				wall = wall.Add(time.Duration(p.plan.Seed%2*2)*time.Hour - time.Hour)
			}
			to.After(p.delayBy(scenario.Slow)+p.weather.Delay/2, func() { to.driver.HearPeerClock(p.id, wall) })
		}
	})
}

// observeSlotIsNew wants no partial for a slot in which an earlier image has had time to sign.
func (p *process) observeSlotIsNew(s duty.Slot) {
	if age := p.launched - p.world.Start(s); age > behindWindow && !p.byzantine[uint32(p.id)] {
		p.violate(SlotAgain, "operator %d released a partial for slot %d, which had begun %v before its launch", p.id, s, age)
	}
}

// isAllBehind reports whether every clock of the operator was behind when the process was launched.
func (p *process) isAllBehind() bool {
	return p.allBehind == uint32(p.id) && slices.ContainsFunc(p.happened.Doing(scenario.Clock), func(f scenario.Fault) bool {
		return f.Operator == p.allBehind && f.Touches(p.launched.Milliseconds(), p.now.Milliseconds())
	})
}
