package engine

import (
	"cmp"

	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/proposal"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// blockRules are those of a proposal. They join its transfer and its consensus to the task.
type blockRules struct {
	agreedRules
	body     *blockbody.Transfer
	proposal *proposal.Machine // the consensus too, once we have joined
}

func newBlockRules(agreed agreedRules) *blockRules {
	body := agreed.slot.warmer.Take(&agreed.Instance)
	body.LetEnvelopesTrail(agreed.slot.cfg.Knows)
	return &blockRules{agreed, body, proposal.New(&agreed.Instance, body, agreed.slot.history)}
}

func (b *blockRules) settle() {
	b.WakeAt(b.slot.gate.renewSync())
	if !b.hasQuery() && !b.prepareQuery() {
		return
	}
	view := b.fetch(0, true).view
	b.body.KeepOwn(b.own)
	if b.consensus == nil {
		if !b.mayJoin(view, true) {
			return
		}
		b.proposal.Begin(b.join(view), b.slot.roster.proposerConfigOf(b.Duties[0]), b.slot.groundwork.heardEarly(b.task))
		b.consensus = b.proposal
	}
	b.proposal.Lends = b.own == nil && b.lends()
	b.consensus.See(view)
	b.vote(true)
}

// prepareQuery works out what to ask the beacon node, once we have the RANDAO reveal and it is time to ask.
func (b *blockRules) prepareQuery() (ready bool) {
	d, roster, groundwork := b.Duties[0], b.slot.roster, b.slot.groundwork
	reveal, revealed := b.slot.needed(d)
	if !revealed || !b.mayBuild() || !b.Awaited(b.Pace.Opens.Add(roster.proposerConfigOf(d).BlockDelay)) {
		return false
	}
	b.setQuery(reveal, duty.Root{})
	b.query.Builders = groundwork.buildersToAsk(d)
	forgotten := groundwork.forgottenPromise(d)
	b.proposal.GuessesPromise = forgotten != duty.Address{}
	b.query.Promised = cmp.Or(forgotten, groundwork.promised[turn{d.Slot, d.Validator}])
	if key := roster.validatorOf(d).Izar; key != nil {
		b.query.VRFRoot = &key.VRFRoot
	}
	b.Mark(&b.Trace.Opened)
	return true
}

// mayBuild keeps the request back until the slot has truly begun, or the node is too slow to say so.
// With an early reveal, nothing else would.
func (b *blockRules) mayBuild() bool {
	gate := b.slot.gate
	return b.may(toBeginUnanswered) || gate.nodesAreSilent() && b.Awaited(gate.buildsUnconfirmedFrom())
}

func (b *blockRules) prepare() {
	if b.signing.Prepare() && b.Message == nil {
		b.advanceEnvelope()
	}
	if b.consensus != nil {
		b.proposal.SendBody(b.value, b.signing.Done(b.Duties[0].Validator))
	}
}

func (b *blockRules) conclude() {
	b.proposal.Learn(b.value)
	b.advanceEnvelope()
}

// advanceEnvelope has the envelope's task take up what we have just voted for, or decided.
func (b *blockRules) advanceEnvelope() {
	if t := b.slot.taskOf(b.Duties[0].As(duty.KindEnvelope)); t != nil {
		t.advance()
	}
}

func (b *blockRules) receive(f taskFrame) (taken bool) {
	switch frame := f.frame.(type) {
	case *wire.Consensus, wire.SigningFrame:
		return b.agreedRules.receive(f)
	case *wire.Offer:
		if taken = b.takesVotes(); taken {
			b.proposal.HearOffer(f.from.id, frame.Offer)
			b.takeDecision()
		}
		return taken
	}
	if err := b.proposal.HearOfBody(f.from.id, f.frame, f.sent); err != nil {
		b.slot.peers.dropMalformed(f.from.id, err)
	}
	return true
}

// whole returns the decided block with its body. It returns nil while we lack either.
func (b *blockRules) whole() duty.Value { return b.proposal.Whole(b.value) }

// onParsedBody lets the task vote for, or submit, the block whose body has come.
func (b *blockRules) onParsedBody(parsed blockbody.ParsedBody) {
	lacked := b.whole() == nil
	if !b.body.Keep(parsed) {
		return
	}
	for _, d := range b.Duties {
		if signed, complete := b.signing.Signature(d.Validator); lacked && complete {
			b.Use(signed)
		}
	}
	b.advance()
}

func (b *blockRules) Use(signed duty.Signed) {
	whole := b.whole()
	if whole == nil {
		return // the members that hold the block body submit it. So will we, if it comes
	}
	b.submit(signed, whole)
	b.slot.wake(signed.Duty.As(duty.KindEnvelope)) // which may wait for this block
}

func (b *blockRules) describe(trace *DutyTrace) {
	b.agreedRules.describe(trace)
	if b.value != nil {
		b.Trace.Earnings = duty.EarningsOf(b.value, b.whole(), b.own)
		b.Trace.Collecting = b.Trace.Collecting && b.whole() != nil // or else the signature was not ours to submit
	}
}
