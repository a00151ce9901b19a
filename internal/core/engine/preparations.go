package engine

import (
	"cmp"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has what is signed ahead of a proposal from Gloas on: its preferences, and an auth for each builder.

// builderTurn names one validator's auth for one builder and slot.
type builderTurn struct {
	turn
	data string
}

// preparations returns the duties of a slot that prepare for later proposals.
func (e *Engine) preparations(s duty.Slot) (agenda []duty.Duty) {
	for _, lead := range e.Chain.PreparationLeads() {
		for _, d := range e.duties[s+lead] {
			if d.Kind != duty.KindProposal {
				continue
			}
			// The generation that holds the key now signs, under the policy of the proposal's epoch.
			signer := duty.Duty{Slot: s, Validator: d.Validator, ProposalSlot: d.Slot}
			if e.validatorOf(signer) != nil {
				agenda = append(agenda, e.Chain.Preparations(d, s, len(e.listedBuilders(signer)))...)
			}
		}
	}
	return agenda
}

// notePromise keeps whom a proposal's first preferences pay, since its block may still pay that address.
func (e *Engine) notePromise(m duty.Message) {
	if p, prefers := m.(duty.ProposerPreferences); prefers {
		proposal := turn{p.ProposalSlot, p.Validator}
		e.promised[proposal] = cmp.Or(e.promised[proposal], p.FeeRecipient)
	}
}

// listedBuilders returns the builders that the policy of a duty has us ask.
func (e *Engine) listedBuilders(d duty.Duty) []duty.ListedBuilder {
	config := e.proposerConfigOf(d)
	if !config.Builder {
		return nil
	}
	return config.Builders.Builders()
}

// keepAuth also has the auth submitted, with what the pool lets that builder pay outside the chain.
func (e *Engine) keepAuth(signed duty.Signed) {
	d, auth := signed.Duty, signed.Message.(duty.BuilderAuth)
	e.auths[builderTurn{turn{auth.Slot, d.Validator}, auth.Data}] = duty.AskedBuilder{
		Signature: signed.Signature, LeafSignature: signed.LeafSignature,
	}
	if listed := e.listedBuilders(d); d.CommitteeIndex < uint64(len(listed)) {
		signed.Builder = &listed[d.CommitteeIndex]
		e.step.Do(Submit{signed})
	}
}

// buildersToAsk returns the builders for which a proposal has an auth, or nil.
// A member that has just started may have none. Its node then weighs only the bids that gossip has brought.
func (e *Engine) buildersToAsk(proposal duty.Duty) *[]duty.AskedBuilder {
	var asked []duty.AskedBuilder
	for _, builder := range e.listedBuilders(proposal) {
		auth := builder.Auth(proposal.Slot)
		kept, signed := e.auths[builderTurn{turn{proposal.Slot, proposal.Validator}, auth.Data}]
		if signed {
			kept.ListedBuilder = builder
			asked = append(asked, kept)
		}
	}
	if len(asked) == 0 {
		return nil
	}
	return &asked
}
