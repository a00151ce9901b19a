package sim

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstUptimeSeed on last uptimeFactor times as long, since what a process knows of the clocks may fade.
// Odd seeds draw the faults of the range from firstClockSeed. Even seeds roll back processes that have carried on.
const (
	firstUptimeSeed = 8_000_000_000
	uptimeFactor    = 8
)

// The youngest snapshot that must be noticed before another slot begins, as docs/safety.md promises.
const (
	noticedAge       = time.Second + 2*beaconDelay
	noticedAgeCached = 3*time.Second + 2*beaconDelay
)

// writeRollbacks takes a snapshot in every third epoch, lets the process carry on, and then resumes the snapshot.
// Meanwhile the nodes offer what conflicts with the work that is rolled back.
func (a *scriptWriter) writeRollbacks(set []uint32) {
	// A member that acts before it has noticed counts as Byzantine, and too many of those excuse anything.
	// So most seeds keep to snapshots that must be noticed, and to the quiet end of a slot.
	anyAge, anyMoment := a.oneIn(4), a.oneIn(4)
	cached := a.oneIn(4)
	youngestMS := noticedAge.Milliseconds() + 1
	switch {
	case anyAge:
		youngestMS = 1
	case cached:
		youngestMS = noticedAgeCached.Milliseconds() + 1
	}
	for edge := 3 * a.epochMS(); edge < a.plan.EndMS()-a.epochMS(); edge += 3 * a.epochMS() {
		ageMS := youngestMS + a.Int64N(pick(a.Rand, 100, 800, 800, 3000, a.plan.SlotMS))
		slotStart := edge + a.plan.SlotMS*pick(a.Rand, 0, 0, a.Int64N(int64(a.plan.SlotsPerEpoch)))
		taken := slotStart - 1 - a.Int64N(min(ageMS, a.plan.SlotMS/3))
		if anyMoment {
			taken = slotStart - a.Int64N(a.plan.SlotMS)
		}
		snapshot := a.snapshot(taken, taken+ageMS)
		snapshot.carriesOn = true
		a.add(snapshot, a.some(set)...)
		with := pick(a.Rand, baitRedraw, baitRedraw, scenario.BaitDouble, scenario.BaitProposal)
		a.add(a.bait(with, snapshot.ToMS, a.plan.SlotMS), set...)
		if a.oneIn(2) { // so that no block shows the time
			late := a.during(scenario.LateBlock, snapshot.ToMS, a.plan.SlotMS)
			late.LagMS = a.plan.DeadlineMS / 2
			a.add(late, set...)
		}
	}
	a.scatterLies()
	limitMS := min(maxSkew.Milliseconds(), a.plan.SlotMS/8) - 1
	for _, id := range a.plan.OperatorIDs() {
		if a.oneIn(2) {
			healthy := a.during(scenario.Clock, 0, a.plan.EndMS())
			healthy.OffsetMS = pick[int64](a.Rand, 1, -1) * pick(a.Rand, limitMS, 1+a.Int64N(limitMS))
			a.add(healthy, id)
		}
		if cached {
			a.nodes[id] = []node{{cachedAt: milliseconds(1 + a.Int64N(999))}}
		} else {
			a.spoilNodes(id, false, false)
		}
	}
}

// prepareStandIn launches the process that will carry on while a snapshot lies suspended.
//
// The memory of a process cannot be copied, so the snapshot is the process itself, and a stand-in plays the
// part that is rolled back.
// The stand-in starts over an epoch early, and waits for its folder until the snapshot is taken.
// So it owns the present epoch and may sign in the present slot, like the process that it stands in for.
func (s *simulation) prepareStandIn(f fault) {
	m := s.machines[f.Operator-1]
	s.at(milliseconds(f.FromMS-s.epochMS())-4*maxSkew, func() { m.standIn = m.launch(nil) })
}

// carryOn gives the stand-in the disk of the process that has just been suspended.
func (m *machine) carryOn() {
	m.main = m.standIn
	m.standIn = nil
	m.main.volume = m.volume
	m.main.inheritedVoteSlot = m.suspended.lastVoteSlot
	m.main.openFolder()
}

// mayVote reports whether a process may send a vote. A stand-in does not know the votes of the process that it
// stands in for, so its own votes in the same slot are lost.
func (p *process) mayVote(vote *wire.Consensus) bool {
	p.lastVoteSlot = max(p.lastVoteSlot, vote.Instance.Slot)
	return vote.Instance.Slot > p.inheritedVoteSlot
}

// rollback is a resumed snapshot that has not yet noticed what it is.
type rollback struct {
	age       time.Duration
	nextSlot  duty.Slot // the first slot that its clock had not reached
	promised  bool      // it must notice before nextSlot begins
	carriedOn bool
}

// describeRollback says what is promised of a snapshot that is taken now.
func (p *process) describeRollback(f *fault) *rollback {
	slot, _ := p.chain.SlotAt(p.wall())
	r := &rollback{age: milliseconds(f.ToMS - f.FromMS), nextSlot: slot + 1, carriedOn: f.carriesOn}
	offset := p.delayBy(scenario.Clock)
	if !p.serving() || offset.Abs() >= maxSkew {
		return r
	}
	state := p.honest.State()
	if !state.Placed {
		return r
	}
	age := r.age
	if slot <= state.StartSlot+1 {
		age -= max(offset, 0) // no whole slot need have shown how far ahead our clock is
	}
	r.promised = slices.ContainsFunc(p.ownNodes(), func(n node) bool {
		isRight := !n.local && !n.undated && len(n.faults) == 0
		return isRight && (age > noticedAgeCached || age > noticedAge && n.cachedAt == 0)
	})
	return r
}

// watchRollback holds a resumed snapshot to the promised bound, and counts it as Byzantine if it acts before it
// notices.
func (p *process) watchRollback(actions []engine.Action) {
	r := p.rollback
	if r == nil || p.lies {
		return
	}
	state := p.honest.State()
	if !state.Placed {
		p.counts.Faults.add("snapshot noticed", 1)
		p.rollback = nil
		return
	}
	// An operator whose nodes are not silent has taken the slot before the present one for begun.
	hasBegunNextSlot := state.Slot > r.nextSlot && !state.NodesSilent && !state.ClockWrong
	if r.promised && hasBegunNextSlot {
		p.violate(Unnoticed, "operator %d was rolled back by %v, and began slot %d", p.id, r.age, r.nextSlot)
	}
	if !slices.ContainsFunc(actions, leavesAMark) {
		return
	}
	if r.promised && state.Slot >= r.nextSlot && slices.ContainsFunc(actions, asksToSign) {
		p.violate(Unnoticed, "operator %d was rolled back by %v, and signed in slot %d", p.id, r.age, state.Slot)
	}
	if r.carriedOn && !p.byzantine[uint32(p.id)] {
		p.log("operator %d: acts though it was rolled back, and so counts as Byzantine", p.id)
		p.counts.Faults.add("snapshot that acted unnoticed", 1)
		p.byzantine[uint32(p.id)] = true
	}
}

func asksToSign(a engine.Action) bool {
	_, signs := a.(engine.Sign)
	return signs
}

// leavesAMark reports whether an action binds the operator, or tells a peer anything.
func leavesAMark(a engine.Action) bool {
	switch a.(type) {
	case engine.Send, engine.Sign, engine.SavePlans, engine.LimitAnswer:
		return true
	}
	return false
}
