package engine

import (
	"log/slog"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/wire"
)

// catchUp is our side of the fence: where it stands, and whom we still have to ask.
// The rule by which it comes down is the guard's.
type catchUp struct {
	fenced bool      // false only if we have run since before genesis
	slot   duty.Slot // the fence's

	// What is known of the moment at which it went up.
	raisedAt   time.Duration // on the monotonic clock
	byClock    duty.Slot     // the slot that our clock showed
	trueSlot   duty.Slot     // the latest that it can really have been, by the beacon node's clock and ours
	neverBelow duty.Slot     // one known to have begun: a clock that showed less was wrong, whoever agrees with it

	blocked []duty.ValidatorIndex // those whose next attestation the fence would block, at the last count
	source  duty.Epoch            // the latest that the beacon node offered
}

type peerCatchUp struct {
	final      bool // its answer did not come from behind a fence of its own
	asking     bool // it waits for our answer for askedFor
	askedFor   duty.Slot
	nextAnswer duty.Slot // one answer a slot is all that it gets
}

// raiseFence assumes that we may have signed anything up to now, and forgotten it.
func (e *Engine) raiseFence(beaconSlot duty.Slot) { e.raiseFenceAsOf(e.now, beaconSlot) }

func (e *Engine) raiseFenceAsOf(t Instant, beaconSlot duty.Slot) {
	byClock, started := e.Chain.SlotAt(t.Wall.Add(e.MaxSkew))
	c := &e.catchUp
	if !started && beaconSlot == 0 && e.slot == nil && !c.fenced {
		return
	}
	s := max(byClock, beaconSlot, c.slot)
	if e.slot != nil {
		s = max(s, e.slot.number) // the clock may have gone back
	}
	c.raisedAt, c.byClock, c.trueSlot, c.neverBelow = t.Mono, byClock, s, e.clock.borneOut
	e.placeFence(s)
	if e.slot != nil {
		e.settle(e.Chain.Start(e.slot.number + 1)) // while we still know what was done
	}
	e.slot = nil
	e.keepTime()
}

// fenceCostsMoreThan reports whether a fence for an earlier slot would let us do duties that this one does not.
func (e *Engine) fenceCostsMoreThan(earlier duty.Slot) bool {
	fence, epochOf := e.catchUp.slot, e.Chain.EpochOf
	if !e.over(fence) {
		return fence > earlier
	}
	return epochOf(fence) > epochOf(earlier) && epochOf(fence) == epochOf(e.slot.number)
}

// lowerFenceToTrueSlot lets a fence that was put too late give way, once the
// beacon node and most peers agree with the clock that we have now.
func (e *Engine) lowerFenceToTrueSlot() {
	c := &e.catchUp
	if e.slot != nil && e.fenceCostsMoreThan(c.trueSlot) && e.clock.agreed() && c.trueSlot >= c.neverBelow {
		e.head = min(e.head, e.slot.number)
		e.placeFence(c.trueSlot)
		e.plan()
		e.askAround()
	}
}

func (e *Engine) placeFence(s duty.Slot) {
	e.Guard.Fence(s)
	e.catchUp.fenced, e.catchUp.slot, e.catchUp.blocked = true, s, nil
	for _, v := range e.Cluster.Validators() {
		e.catchUp.blocked = append(e.catchUp.blocked, v.Index)
	}
	for _, p := range e.peers {
		p.catchUp.final, p.catchUp.nextAnswer = false, 0
	}
	e.notice(slog.LevelInfo, "fenced through slot %d; we will catch up with the other members once it is over", s)
}

// over reports whether a slot's deadline has passed.
func (e *Engine) over(s duty.Slot) bool {
	return e.slot != nil && (s < e.slot.number || s == e.slot.number && e.slot.over)
}

func (e *Engine) noteSource(v duty.Value) {
	if a, ok := v.(duty.Attestation); ok {
		e.catchUp.source = a.Source.Epoch
	}
}

// askAround asks the members of each validator whose next attestation the fence would block.
// It does not wait for such a duty to come up: by then a member that it needs may be down.
func (e *Engine) askAround() {
	c := &e.catchUp
	if !c.fenced || !e.over(c.slot) {
		return
	}
	target := e.Chain.EpochOf(e.slot.number + 1)
	asked := map[cluster.OperatorID]bool{}
	c.blocked = nil
	for _, v := range e.Cluster.Validators() {
		if v.Over(target) {
			continue
		}
		holders, answered := e.Guard.Holders(v, e.Self, duty.Attestation{
			Source: duty.Checkpoint{Epoch: max(c.source, v.Floor.Source)},
			Target: duty.Checkpoint{Epoch: max(target, v.Floor.Target)},
		})
		firm := 0
		for _, id := range holders[:answered] {
			if e.peerByID[id].catchUp.final {
				firm++
			}
		}
		if len(holders) == 0 || firm > v.Committee().F() {
			continue // it is free, or an honest member says that it really has attested
		}
		c.blocked = append(c.blocked, v.Index)
		for _, id := range holders {
			if !asked[id] {
				asked[id] = true
				e.send(id, &wire.Ask{Slot: c.slot})
			}
		}
	}
	e.warnOfFence(target)
}

func (e *Engine) warnOfFence(target duty.Epoch) {
	const waiting = "%d validators wait behind the fence, because too few of their members could answer. "
	switch c := &e.catchUp; {
	case len(c.blocked) == 0 || e.slot.number <= c.slot+1:
	case target <= e.Chain.EpochOf(c.slot):
		e.notice(slog.LevelWarn, waiting+"If the chain finalises, they resume with the next epoch", len(c.blocked))
	case c.source != 0: // else we have seen no source yet, and only assumed the worst
		e.notice(slog.LevelWarn, waiting+"Our beacon node says that the chain is not finalising, so they wait until those members return. "+
			"If other nodes say so too, and this disk was never restored or replaced, see `splitkey vouch`", len(c.blocked))
	}
}

func (e *Engine) onAnswer(from *peer, answer *wire.Answer) {
	if !e.catchUp.fenced || answer.Slot != e.catchUp.slot {
		e.counters.Untimely++
		return
	}
	for _, f := range answer.Floors {
		for _, v := range e.Cluster.Terms(f.Validator) {
			if f == wire.FloorOf(v, f.Floor) {
				e.Guard.Hear(answer.Slot, v, e.Self, from.id, f.Floor)
			}
		}
	}
	from.catchUp.final = answer.Final
	if e.working() {
		e.due(e.now.Wall.Add(e.Chain.Deadline / retriesPerDeadline)) // a task may be waiting for this
	}
}

func (e *Engine) onVouch() {
	e.Guard.Vouch()
	e.catchUp.blocked = nil
	e.notice(slog.LevelWarn, "the fence was dropped: a person vouched for this disk")
	e.advanceAll()
}

func (e *Engine) onAsk(from *peer, s duty.Slot) {
	from.catchUp.asking, from.catchUp.askedFor = true, s
	e.answer(from)
}

func (e *Engine) answerAll() {
	for _, p := range e.peers {
		e.answer(p)
	}
}

// answer gives a peer our floors, but only once we are done with its slot for good. While our own clock
// is in doubt we keep quiet: the promise could be for a slot that has in truth not yet come.
func (e *Engine) answer(p *peer) {
	ask := &p.catchUp
	if !ask.asking || !e.over(ask.askedFor) || !e.over(e.catchUp.slot) || e.clock.wrong || e.slot.number < ask.nextAnswer || !e.hasBegun(ask.askedFor) {
		return
	}
	ask.asking, ask.nextAnswer = false, e.slot.number+1
	e.Guard.CloseThrough(ask.askedFor)
	left := len(p.shared)
	for validators := range slices.Chunk(p.shared, wire.MaxItems) {
		left -= len(validators)
		answer := &wire.Answer{Slot: ask.askedFor, Final: left == 0 && len(e.catchUp.blocked) == 0}
		for _, v := range validators {
			answer.Floors = append(answer.Floors, wire.FloorOf(v, e.Guard.Floor(v)))
		}
		e.send(p.id, answer)
	}
}
