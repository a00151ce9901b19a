package engine

import (
	"log/slog"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// catchUp is how the fence comes down to what was really signed: once its slot is over, we ask the other members
// for their low watermarks. What their answers are worth is the guard's rule.
type catchUp struct {
	blocked []duty.ValidatorIndex // those whose next attestation the fence would block, at the last count
	source  duty.Epoch            // the latest that the beacon node offered
}

// peerCatchUp is where we stand with one peer, in our catch-up and in its own.
type peerCatchUp struct {
	final      bool // its answer did not come from behind a fence of its own
	asking     bool // it waits for our answer for askedFor
	askedFor   duty.Slot
	nextAnswer duty.Slot // one answer a slot is all that it gets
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
	if !e.fence.up || !e.over(e.fence.slot) {
		return
	}
	target := e.Chain.EpochOf(e.slot.number + 1)
	asked := map[cluster.OperatorID]bool{}
	c.blocked = nil
	for _, v := range e.Cluster.Validators() {
		if v.EndedBefore(target) {
			continue
		}
		holders, answered := e.Guard.Holders(v, e.Self, duty.Attestation{
			Source: duty.Checkpoint{Epoch: max(c.source, v.LowWatermark.Source)},
			Target: duty.Checkpoint{Epoch: max(target, v.LowWatermark.Target)},
		})
		finalAnswers := 0
		for _, id := range holders[:answered] {
			if e.peerByID[id].catchUp.final {
				finalAnswers++
			}
		}
		if len(holders) == 0 || finalAnswers > v.Committee().F() {
			continue // it is free, or an honest member says that it really has attested
		}
		c.blocked = append(c.blocked, v.Index)
		for _, id := range holders {
			if !asked[id] {
				asked[id] = true
				e.send(id, &wire.Ask{Slot: e.fence.slot})
			}
		}
	}
	e.warnOfFence(target)
}

func (e *Engine) warnOfFence(target duty.Epoch) {
	const waiting = "%d validators wait behind the fence, because too few of their members could answer. "
	switch c := &e.catchUp; {
	case len(c.blocked) == 0 || e.slot.number <= e.fence.slot+1:
	case target <= e.Chain.EpochOf(e.fence.slot):
		e.notice(slog.LevelWarn, waiting+"If the chain finalises, they resume with the next epoch", len(c.blocked))
	case c.source != 0: // else we have seen no source yet, and only assumed the worst
		e.notice(slog.LevelWarn, waiting+"Our beacon node says that the chain is not finalising, so they wait until those members return. "+
			"If other nodes say so too, and this disk was never restored or replaced, see `splitkey vouch`", len(c.blocked))
	}
}

func (e *Engine) onAnswer(from *peer, answer *wire.Answer) {
	if !e.fence.up || answer.Slot != e.fence.slot {
		e.counters.Untimely++
		return
	}
	for _, f := range answer.Watermarks {
		for _, v := range e.Cluster.Generations(f.Validator) {
			if f == wire.WatermarkOf(v, f.Watermark) { // the same key and generation
				e.Guard.Hear(answer.Slot, v, e.Self, from.id, f.Watermark)
			}
		}
	}
	from.catchUp.final = answer.Final
	if e.working() {
		e.due(e.now.Wall.Add(e.retryPause())) // a task may be waiting for this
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

// answer gives a peer our low watermarks, but only once we are done with its slot for good. While our own clock
// is in doubt we keep quiet: the promise could be for a slot that has in truth not yet come.
func (e *Engine) answer(p *peer) {
	ask := &p.catchUp
	if !ask.asking || !e.over(ask.askedFor) || !e.over(e.fence.slot) || e.slot.number < ask.nextAnswer {
		return
	}
	if e.clock.wrong || !e.hasBegun(ask.askedFor) {
		return
	}
	ask.asking, ask.nextAnswer = false, e.slot.number+1
	e.Guard.CloseThrough(ask.askedFor)
	left := len(p.shared)
	for validators := range slices.Chunk(p.shared, wire.MaxItems) {
		left -= len(validators)
		answer := &wire.Answer{Slot: ask.askedFor, Final: left == 0 && len(e.catchUp.blocked) == 0}
		for _, v := range validators {
			answer.Watermarks = append(answer.Watermarks, wire.WatermarkOf(v, e.Guard.Watermark(v)))
		}
		e.send(p.id, answer)
	}
}
