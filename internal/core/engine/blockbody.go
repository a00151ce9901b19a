package engine

import (
	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// onParsedBody lets a task vote for, or submit, the value whose block body has come.
func (e *Engine) onParsedBody(parsed blockbody.ParsedBody) {
	t := e.slot.taskByID[parsed.ID]
	if t == nil {
		return
	}
	lacked := t.whole() == nil
	if !t.blockBody.Keep(parsed) {
		return
	}
	for _, d := range t.Duties {
		if signed, whole := t.signing.Signature(d.Validator); lacked && whole {
			e.useSignature(t, signed)
		}
	}
	e.advance(t)
}

// whole returns the decided value with its block body, if it has one. It returns nil while we lack either.
func (t *task) whole() duty.Value {
	if t.proposal == nil {
		return t.value
	}
	return t.proposal.Whole(t.value)
}

// expectProposals begins the transfer of each proposal of the next slot, and forgets those of earlier slots.
func (e *Engine) expectProposals() {
	e.warmer.ForgetBefore(e.slot.number)
	for _, d := range e.duties[e.slot.number+1] {
		if d.Kind == duty.KindProposal && e.validatorOf(d) != nil {
			e.warmer.Expect(new(e.newInstance(e.instanceOf(d))))
		}
	}
}

func (e *Engine) warmFarLinks() {
	if e.may(toWork) {
		e.warmer.Warm(e.slot.number)
	}
}

// deliverWarming takes a frame that warms a link for the next slot's proposal, and reports whether the frame was one.
func (e *Engine) deliverWarming(f taskFrame) (taken bool) {
	taken = e.warmer.Receive(f.from.id, f.frame, f.sent)
	if _, isReceipt := f.frame.(*wire.Receipt); taken && isReceipt {
		e.warmFarLinks()
	}
	return taken
}
