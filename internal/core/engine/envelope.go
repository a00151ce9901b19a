package engine

import "github.com/splitkey/splitkey/internal/eth/duty"

// A proposer that has built its own payload owes an envelope, from Gloas on.
//
// The envelope needs no consensus of its own, since the decided outline of the block gives the envelope's root.
// So the members sign the block and the envelope at the same moment. The envelope travels in the block's body.
// Every member that can publish the block can therefore publish the envelope, and does so right after the block.

// settleEnvelope gives an envelope's task its message, once a self-built block is decided.
func (e *Engine) settleEnvelope(t *task) {
	if t.before == nil {
		// We keep hold of the proposal's task, which the slot drops before the envelope is due.
		t.before = e.slot.taskByID[e.instanceOf(t.Duties[0].As(duty.KindProposal))]
	}
	if t.before == nil {
		return
	}
	if outline, hasBid := t.before.value.(*duty.BidOutline); hasBid && outline.SelfBuilt() {
		t.Message = outline.Envelope()
	}
}

// advanceEnvelope takes up what a proposal's task has just decided.
func (e *Engine) advanceEnvelope(proposal *task) {
	if t := e.slot.taskByID[e.instanceOf(proposal.Duties[0].As(duty.KindEnvelope))]; t != nil {
		e.advance(t)
	}
}

// publishEnvelope submits an envelope once we hold it, have its signature, and our node has been given its block.
// A node refuses an envelope whose block it lacks.
func (e *Engine) publishEnvelope(t *task) {
	block, held := t.before.whole().(*duty.BidBlock)
	if !held || t.value != nil {
		return
	}
	d := t.Duties[0]
	signed, whole := t.signing.Signature(d.Validator)
	nodeHasBlock := t.before.done(d.Validator) || e.heads.Latest().Root == t.before.Message.Root()
	if !whole || !nodeHasBlock {
		return
	}
	t.value = block.Envelope()
	signed.Value = t.value
	e.step.Do(Submit{signed})
}
