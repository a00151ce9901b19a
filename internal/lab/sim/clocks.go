package sim

import (
	"slices"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstClockSeed on give the beacon nodes wrong clocks, the operator's own clock, a stale Date header or none, or silence.
// They also resume snapshots whose wall clock has stood still. Each operator always has one clock that is right:
// its own clock, a node's, or in one plot a block.
const firstClockSeed = 3_000_000_000

func (a *scriptWriter) writeClocks(set []uint32) {
	if a.oneIn(6) && !a.plan.EthereumTimes { // a block may be the one sign of time, and so must come in time
		pick(a.Rand, a.plotSilentNode, a.plotOneSignOfTime)(set)
		a.scatterLies()
		return
	}
	for range pick(a.Rand, 0, 1, 1, 1, 2) {
		pick(a.Rand, a.plotRestartAtTheEdge, a.plotRestartAtTheEdge, a.plotSnapshots, a.plotClocksAhead, a.plotClocksCreep)(set)
	}
	a.scatterLies()
	if a.oneIn(3) {
		a.scatterTrouble()
	}
	if a.oneIn(8) {
		a.plotForgetfulHandover(set)
	}
	trustsOwnClock, troubled := a.oneIn(2), a.oneIn(2)
	for _, id := range a.plan.OperatorIDs() {
		a.spoilNodes(id, trustsOwnClock && a.clockStaysRight(id), troubled)
	}
}

// spoilNodes makes an operator's nodes' clocks useless, or worse. One of them always answers.
// That one also keeps the right time, unless the operator's own clock does.
func (a *scriptWriter) spoilNodes(id uint32, ownClockIsRight, troubled bool) {
	nodes := a.nodes[id]
	steady := a.IntN(len(nodes))
	for i := range nodes {
		n := &nodes[i]
		if i == steady && !ownClockIsRight {
			continue
		}
		n.local, n.undated = !a.oneIn(4), a.oneIn(6)
		if a.oneIn(4) {
			n.cachedAt = milliseconds(a.Int64N(1000))
		}
		if !troubled {
			continue
		}
		for range pick(a.Rand, 0, 0, 1, 2) {
			wrong := a.during(scenario.Clock, a.moment(), a.length())
			a.detail(&wrong)
			n.faults = append(n.faults, wrong.Fault)
		}
		if i != steady && a.oneIn(2) {
			n.faults = append(n.faults, a.during(scenario.BeaconDown, a.moment(), 2*a.length()).Fault)
		}
	}
}

// clockStaysRight reports whether an operator's wall clock is within the skew all through the run.
func (a *scriptWriter) clockStaysRight(id uint32) bool {
	var clocks scenario.Faults
	for _, f := range a.faults {
		if f.Operator == id && f.oldTimeMS > 0 {
			return false
		} else if f.Operator == id && f.Do == scenario.Clock {
			clocks = append(clocks, f.Fault)
		}
	}
	wrongAt := func(ms int64) bool {
		var offsetMS int64
		for _, f := range clocks.At(ms) {
			offsetMS += f.OffsetMS
		}
		return milliseconds(offsetMS).Abs() >= maxSkew
	}
	return !slices.ContainsFunc(clocks, func(f scenario.Fault) bool { return wrongAt(f.FromMS) || wrongAt(f.ToMS) })
}

// plotRestartAtTheEdge has members act as early in a slot as their clocks allow. They are then restored at once, with clocks
// that are behind and still show the slot before. The slot is one with a proposal, or an epoch's first.
func (a *scriptWriter) plotRestartAtTheEdge(set []uint32) {
	size := pick[int64](a.Rand, 490, 490, 950)
	start, with, aheadMS := a.edge(), baitRedraw, int64(0)
	restartAt := start + 30 + a.Int64N(size/2)
	if proposals := a.proposalStarts(set); len(proposals) > 0 && !a.oneIn(3) {
		start, with, aheadMS = pick(a.Rand, proposals...), scenario.BaitProposal, size
		restartAt = start - a.Int64N(pick[int64](a.Rand, 200, 400))
	}
	who := a.some(set)
	if aheadMS > 0 {
		ahead := a.during(scenario.Clock, max(restartAt-4*a.plan.SlotMS, 0), 0)
		ahead.ToMS, ahead.OffsetMS = max(restartAt, 1), aheadMS
		a.add(ahead, who...)
	}
	a.add(a.restore(restartAt, start-a.plan.SlotMS), who...)
	behind := a.during(scenario.Clock, restartAt, a.epochMS())
	behind.OffsetMS = -size
	a.add(behind, who...)
	a.add(a.bait(with, max(restartAt, 0), a.epochMS()), set...)
}

// plotSilentNode sets a committee's machines ahead, each with a node on it.
// Each member's other node shows that the clock is wrong, and then falls silent.
// Once the clocks are right again, the disks go back, and the slots truly come.
// No other fault may restart a member meanwhile: a node that has not answered since the start has no say.
func (a *scriptWriter) plotSilentNode(set []uint32) {
	slot := a.plan.SlotMS
	ahead := a.during(scenario.Clock, a.moment()/3, 4*slot+a.Int64N(4*slot))
	ahead.OffsetMS = 2*slot + a.Int64N(6*slot)
	a.add(ahead, set...)
	silence := a.during(scenario.BeaconDown, ahead.FromMS+slot+2000, 0)
	silence.ToMS = ahead.ToMS
	for _, id := range set {
		a.nodes[id] = shuffled(a.Rand, []node{{local: true}, {faults: scenario.Faults{silence.Fault}}})
	}
	a.add(a.restore(ahead.ToMS+1+a.Int64N(slot), ahead.FromMS), set...)
}

// plotOneSignOfTime resumes snapshots with their old time, and leaves one sign that time has passed. Either the nodes send no Date header,
// and a block from the future shows it, or blocks are late, and the header does. The clocks then catch up too slowly to be noticed.
// No other fault may take that one sign away.
func (a *scriptWriter) plotOneSignOfTime(set []uint32) {
	edge, byBlock := a.edge(), a.oneIn(2)
	snapshot := a.snapshot(edge-2000-a.Int64N(1000), edge+a.plan.DeadlineMS/2+100+a.Int64N(pick(a.Rand, 500, a.plan.SlotMS)))
	snapshot.oldTimeMS, snapshot.slewed = pick[int64](a.Rand, 100, 4000), true
	late := a.during(scenario.LateBlock, snapshot.FromMS, a.epochMS())
	late.LagMS = a.epochMS()
	for _, id := range a.honest(set) {
		if a.add(snapshot, id); byBlock {
			a.nodes[id] = []node{{undated: true}}
		} else {
			a.add(late, id)
		}
	}
	a.add(a.bait(baitRedraw, snapshot.ToMS, a.epochMS()), set...)
}

// plotClocksCreep moves members' clocks ahead in steps too small to notice, so that a proposal's slot would come early.
// They are restored, with right clocks, before that slot truly begins.
func (a *scriptWriter) plotClocksCreep(set []uint32) {
	const steps, stepMS = 6, 400
	proposals := slices.DeleteFunc(a.proposalStarts(set), func(start int64) bool { return start <= steps*a.plan.SlotMS })
	if len(proposals) == 0 {
		return
	}
	start, who := pick(a.Rand, proposals...), a.some(set)
	restartAt := start - 1100 - a.Int64N(800)
	for step := range int64(steps) {
		from := start - (step+1)*a.plan.SlotMS
		ahead := a.during(scenario.Clock, from, restartAt-from)
		ahead.OffsetMS = stepMS
		a.add(ahead, who...)
	}
	a.add(a.restore(restartAt, start-a.plan.SlotMS), who...)
	a.add(a.bait(scenario.BaitProposal, restartAt, a.plan.SlotMS), set...)
}
