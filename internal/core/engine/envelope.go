package engine

import "github.com/splitkey/splitkey/internal/eth/duty"

// A proposer that has built its own payload owes an envelope, from Gloas on.
//
// The envelope needs no consensus of its own, since the decided outline of the block gives the envelope's root.
// So the members sign the block and the envelope at the same moment. The envelope travels in the block's body.
// Every member that holds all of that publishes the envelope right after the block. trailing.go is about a large one.

// envelopeRules are those of that envelope.
type envelopeRules struct {
	plainRules
	block     *blockRules // kept, since the slot drops the proposal's task before the envelope is due. Nil until there is one
	published bool
}

// settle gives the task its message, once a self-built block is decided.
func (e *envelopeRules) settle() {
	if t := e.slot.taskOf(e.Duties[0].As(duty.KindProposal)); t != nil && e.block == nil {
		e.block = t.rules.(*blockRules)
	}
	if e.block != nil {
		e.Message = envelopeOf(e.block.value)
	}
}

func (e *envelopeRules) VotedFor() duty.Message {
	if e.block == nil {
		return nil
	}
	return envelopeOf(e.block.lastVote())
}

// envelopeOf returns the envelope that a block owes, or nil.
func envelopeOf(block duty.Value) duty.Message {
	if outline, hasBid := block.(*duty.BidOutline); hasBid && outline.SelfBuilt() {
		return outline.Envelope()
	}
	return nil
}

// Use leaves the signature to conclude.
func (e *envelopeRules) Use(duty.Signed) { e.Wake() }

// conclude submits the envelope once we hold it, have its signature, and our node has been given its block.
// A node refuses an envelope whose block it lacks.
func (e *envelopeRules) conclude() {
	block, held := e.block.body.Whole(e.block.value.Bytes()).(*duty.BidBlock)
	if !held || e.published || block.Fits(e.block.proposal.View) != nil { // one that has trailed may be false
		return
	}
	validator := e.Duties[0].Validator
	signed, complete := e.signing.Signature(validator)
	nodeHasBlock := e.block.signing.Done(validator) || e.slot.heads.Latest().Root == e.block.Message.Root()
	if complete && nodeHasBlock {
		e.published = true
		e.submit(signed, block.Envelope())
	}
}

// owesNothing: an envelope is owed only for a self-built block.
func (e *envelopeRules) owesNothing() bool { return e.Message == nil }

func (e *envelopeRules) describe(*DutyTrace) {
	e.Trace.Collecting = e.Trace.Collecting && e.published // or else the block or its body never came
}
