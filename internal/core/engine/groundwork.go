package engine

import (
	"cmp"
	"maps"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// groundwork holds what was signed in earlier slots for the sake of later duties.
type groundwork struct {
	cfg    *Config
	step   *instance.Stepper
	roster *roster

	proofs     map[turn]tbls.Signature // from early selections
	subscribed map[duty.Duty]bool      // the aggregates of which our node has been told
	reveals    map[turn]earlyReveal    // for the present slot's proposal
	auths      map[builderTurn]duty.AskedBuilder
	promised   map[turn]duty.Address // the fee recipient of each coming proposal's first preferences
	since      duty.Slot             // our process began in this slot, and knows of no preferences up to it
}

// turn names one validator's attestation, or its proposal.
type turn struct {
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// builderTurn names one validator's auth for one builder and slot.
type builderTurn struct {
	turn
	data string
}

func newGroundwork(step *instance.Stepper, r *roster) *groundwork {
	since, _ := step.Chain.SlotAt(step.Now.Wall)
	return &groundwork{
		since: since,
		cfg:   r.cfg, step: step, roster: r,
		proofs: map[turn]tbls.Signature{}, subscribed: map[duty.Duty]bool{}, reveals: map[turn]earlyReveal{},
		auths: map[builderTurn]duty.AskedBuilder{}, promised: map[turn]duty.Address{},
	}
}

// forget drops what no duty after a slot's votes can need.
func (g *groundwork) forget(present duty.Slot) {
	isOutside := func(s duty.Slot) bool { return s < present || s > present+duty.SelectionLead }
	maps.DeleteFunc(g.proofs, func(t turn, _ tbls.Signature) bool { return isOutside(t.slot) })
	maps.DeleteFunc(g.subscribed, func(d duty.Duty, _ bool) bool { return isOutside(d.Slot) })
	maps.DeleteFunc(g.auths, func(t builderTurn, _ duty.AskedBuilder) bool { return t.slot <= present })
	maps.DeleteFunc(g.promised, func(t turn, _ duty.Address) bool { return t.slot <= present })
}

// onEarlySelection keeps the proof, which says whether the validator will aggregate.
func (g *groundwork) onEarlySelection(d duty.Duty, proof tbls.Signature) {
	d.Kind = duty.KindAggregate
	d.Slot += duty.SelectionLead
	g.proofs[turn{d.Slot, d.Validator}] = proof
	g.subscribe(d)
}

// subscribe has our node gather an aggregate's votes, once, unless its validator is known not to be selected.
func (g *groundwork) subscribe(d duty.Duty) {
	if !g.subscribed[d] && !g.passedOver(d) {
		g.subscribed[d] = true
		g.step.Do(Subscribe{d})
	}
}

// passedOver reports whether an early selection has shown that a validator will not aggregate.
// A validator that will aggregate signs its selection again in the slot itself, for members that missed the early one.
func (g *groundwork) passedOver(d duty.Duty) bool {
	if d.Kind != duty.KindSelection && d.Kind != duty.KindAggregate {
		return false
	}
	proof, known := g.proofs[turn{d.Slot, d.Validator}]
	return known && !g.cfg.Chain.Selects(d.As(duty.KindAggregate), proof)
}

// earlyReveal is what came of signing a proposer's RANDAO reveal in the slot before its proposal.
// The committee signs the reveal again in the slot itself, for the members that missed the early one.
type earlyReveal struct {
	signature *tbls.Signature // nil if it was not completed
	heard     []cluster.OperatorID
}

// keepEarlyReveal remembers a task's early reveals for the next slot, as the task is dropped.
func (g *groundwork) keepEarlyReveal(t *task) {
	var heard []cluster.OperatorID
	for place, id := range t.Committee.Members {
		if t.Heard.Has(place) {
			heard = append(heard, id)
		}
	}
	maps.DeleteFunc(g.reveals, func(kept turn, _ earlyReveal) bool { return kept.slot != t.ID.Slot+1 })
	for _, d := range t.Duties {
		if !t.signing.Progress(d.Validator).Begun {
			continue
		}
		reveal := earlyReveal{heard: heard}
		if signed, whole := t.signing.Signature(d.Validator); whole {
			reveal.signature = &signed.Signature
		}
		g.reveals[turn{d.Slot + 1, d.Validator}] = reveal
	}
}

// heardEarly returns the members of a proposal's committee that took part in its early reveal.
func (g *groundwork) heardEarly(t *task) (heard instance.Places) {
	for _, id := range g.reveals[turn{t.ID.Slot, t.Duties[0].Validator}].heard {
		if place := t.Committee.Position(id); place >= 0 {
			heard = heard.With(place)
		}
	}
	return heard
}

// notePromise keeps whom a proposal's first preferences pay, since its block may still pay that address.
func (g *groundwork) notePromise(m duty.Message) {
	if p, prefers := m.(duty.ProposerPreferences); prefers {
		proposal := turn{p.ProposalSlot, p.Validator}
		g.promised[proposal] = cmp.Or(g.promised[proposal], p.FeeRecipient)
	}
}

// forgottenPromise returns whom a proposal's first preferences may pay, if they were due both before our start and before
// we had its policy: the recipient of the policy before. Otherwise it is zero.
func (g *groundwork) forgottenPromise(d duty.Duty) duty.Address {
	v, chain := g.roster.validatorOf(d), g.cfg.Chain
	change := v.PolicyAt(chain.EpochOf(d.Slot))
	wereDue := v.Late != nil && change.From >= v.Late.From && d.Slot <= min(g.since, v.Late.LearntIn)+chain.PreparationLeads()[0]
	if !wereDue || !chain.RulesAt(d.Slot).Has(duty.KindProposerPreferences) {
		return duty.Address{}
	}
	return v.PolicyAt(change.From - 1).Policy.FeeRecipient
}

// keepAuth also has the auth submitted, with what the pool lets that builder pay outside the chain.
func (g *groundwork) keepAuth(signed duty.Signed) {
	d, auth := signed.Duty, signed.Message.(duty.BuilderAuth)
	g.auths[builderTurn{turn{auth.Slot, d.Validator}, auth.Data}] = duty.AskedBuilder{
		Signature: signed.Signature, LeafSignature: signed.LeafSignature,
	}
	if listed := g.roster.listedBuilders(d); d.CommitteeIndex < uint64(len(listed)) {
		signed.Builder = &listed[d.CommitteeIndex]
		g.step.Do(Submit{signed})
	}
}

// buildersToAsk returns the builders for which a proposal has an auth, or nil.
// A member that has just started may have none. Its node then weighs only the bids that gossip has brought.
func (g *groundwork) buildersToAsk(proposal duty.Duty) *[]duty.AskedBuilder {
	var asked []duty.AskedBuilder
	for _, builder := range g.roster.listedBuilders(proposal) {
		auth := builder.Auth(proposal.Slot)
		kept, signed := g.auths[builderTurn{turn{proposal.Slot, proposal.Validator}, auth.Data}]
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
