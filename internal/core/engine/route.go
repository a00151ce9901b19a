package engine

import (
	"errors"
	"log/slog"

	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var (
	errUnknownKind = errors.New("it names no kind of duty that this build knows")
	errNoBody      = errors.New("it is about a block body, and its kind of duty has none")
	errStray       = errors.New("it is about a committee that we do not share; a few are usual when seats change")
)

// dropMalformed counts a frame that no honest peer sends, and now and then names the sender in the log.
func (e *Engine) dropMalformed(from cluster.OperatorID, why error) {
	e.step.Counters.Malformed++
	line, due := e.malformedFrames.Add(uint32(from), why)
	if due {
		e.step.Notice(slog.LevelWarn, "%s", line)
	}
}

// dropStray is like dropMalformed, but gives no warning: the sender may only have taken up a seat before we have.
func (e *Engine) dropStray(from cluster.OperatorID) {
	e.step.Counters.Malformed++
	line, due := e.strayFrames.Add(uint32(from), errStray)
	if due {
		e.step.Notice(slog.LevelInfo, "%s", line)
	}
}

// route passes a frame to its task or to the inbox, once the cheapest checks have passed.
func (e *Engine) route(id wire.Instance, f taskFrame) {
	committee := e.Cluster.Committee(id.Committee)
	switch {
	case !id.Kind.Known():
		e.dropMalformed(f.from.id, errUnknownKind)
		return
	case committee == nil || committee.Position(f.from.id) < 0:
		e.dropStray(f.from.id)
		return
	}
	if !e.timely(id) {
		e.step.Counters.Untimely++
		return
	}
	t := e.slot.taskByID[id]
	if t == nil {
		if !e.deliverWarming(f) {
			e.hold(id, f)
		}
		return
	}
	taken := e.deliver(t, f)
	if !taken {
		e.hold(id, f)
	}
	e.advance(t)
}

// timely reports whether an instance belongs to the next slot, or to this slot and is not yet past.
func (e *Engine) timely(id wire.Instance) bool {
	if e.slot == nil {
		return false
	}
	return id.Slot == e.slot.number+1 || id.Slot == e.slot.number && !e.past(id.Kind, id.Slot)
}

func (e *Engine) hold(id wire.Instance, f taskFrame) {
	held := e.inbox.hold(id, f)
	if !held {
		e.step.Counters.Crowded++
	}
}

// deliver gives a frame to its task, if the task is ready for it.
func (e *Engine) deliver(t *task, f taskFrame) (taken bool) {
	if !blockbody.MayComeEarly(f.frame) || !f.sent.Before(t.Pace.Opens) {
		t.Hear(f.from.id) // the sender of a frame from before the slot may have died since
	}
	switch frame := f.frame.(type) {
	case *wire.Consensus:
		if t.agreement == nil || !e.may(toWork) {
			return false
		}
		t.agreement.Receive(f.from.id, frame.Message, f.sent)
		t.takeDecision()
	case wire.SigningFrame:
		partials, isBLS := frame.(*wire.Partials)
		if isBLS && t.signing.HasBegun() && partials.Message != t.Message && e.followGasTarget(t, partials.Message) && partials.Message != t.Message {
			return true
		}
		return t.signing.Receive(f.from.id, frame)
	case *wire.Offer:
		if t.agreement == nil || !e.may(toWork) {
			return false
		}
		if t.proposal != nil {
			t.proposal.HearOffer(f.from.id, frame.Offer)
			t.takeDecision()
		}
	default:
		if t.proposal == nil {
			e.dropMalformed(f.from.id, errNoBody)
		} else if err := t.proposal.HearOfBody(f.from.id, frame, f.sent); err != nil {
			e.dropMalformed(f.from.id, err)
		}
	}
	return true
}

// releaseHeld delivers the frames that a task has become ready for.
func (e *Engine) releaseHeld(t *task) {
	e.inbox.release(t.ID, func(f taskFrame) bool { return e.deliver(t, f) })
}

// expectBlocks tells the inbox which peers share a proposal with us in this slot or the next.
func (e *Engine) expectBlocks() {
	var from []cluster.OperatorID
	for _, s := range []duty.Slot{e.slot.number, e.slot.number + 1} {
		for _, d := range e.duties[s] {
			if d.Kind == duty.KindProposal && !e.past(d.Kind, s) && e.validatorOf(d) != nil {
				from = append(from, e.validatorOf(d).Operators...)
			}
		}
	}
	e.inbox.blockSenders = from
}
