package adversary

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// isBait reports whether a value conflicts with what was signed, before a slot, by a validator that may be asked to sign it.
//
// Votes do not name validators, and in a shared committee any vote conflicts with what some
// other validator signed that epoch. So the whole committee counts only if our beacon node
// knows of no such instance, or of other checkpoints: else every instance would pass for bait.
func (a *adversary) isBait(p *plot, v *value, before duty.Slot) bool {
	return len(a.endangered(p, v, before)) > 0
}

// endangered returns the validators for which a value is bait.
func (a *adversary) endangered(p *plot, v *value, before duty.Slot) (validators []duty.ValidatorIndex) {
	switch m := v.message.(type) {
	case duty.Header:
		validators = append(validators, m.Proposer)
	case duty.Attestation:
		_, informed := a.rosters[roster{p.id.Kind, a.Chain.EpochOf(p.id.Slot)}]
		strange := informed && len(p.duties) == 0 && p.id.Slot == a.slot && a.planned
		if p.own != nil {
			own, _ := p.own.message.(duty.Attestation)
			strange = strange || own.Source != m.Source || own.Target != m.Target
		}
		validators = p.validators()
		if strange {
			validators = nil
			for _, v := range p.committee.Validators {
				validators = append(validators, v.Index)
			}
		}
	}
	return slices.DeleteFunc(validators, func(validator duty.ValidatorIndex) bool {
		return !slices.ContainsFunc(a.memory.conflicts(validator, v.message), func(d *signing) bool { return d.slot < before })
	})
}

func (p *plot) validators() (validators []duty.ValidatorIndex) {
	for _, d := range p.duties {
		validators = append(validators, d.Validator)
	}
	return validators
}

// pushBait helps every slashable value to a decision. A round with any other value is left to time out,
// so that a member with a baited beacon node gets to lead.
func (a *adversary) pushBait(p *plot) {
	if p.once(move{what: "bait"}) {
		a.askForRounds(bait, p)
	}
	a.lead(p, "lead bait", p.bait, func(r qbft.Round, v *value, grounds []qbft.RoundChangeReport) {
		a.say(bait, p, p.everyone(), propose(r, v, grounds))
		a.sendBody(bait, p, p.everyone(), v.blockBody(), a.now, 0)
	})
	for _, o := range p.proposals {
		m := move{"back bait", o.round, o.digest}
		if !p.done[m] && (o.digest == p.bait.digest || a.isBait(p, o.value, p.id.Slot+1)) {
			p.done[m] = true
			a.back(bait, p, p.everyone(), o.round, o.value)
			a.sendPartials(bait, a.now, p, p.honest, o.message, a.ownPartials(a.endangered(p, o.value, p.id.Slot+1), o.message))
		}
	}
	if p.decided == p.bait.message && p.once(move{"claim bait", 0, p.bait.digest}) {
		a.say(bait, p, p.honest, decision(p.bait))
	}
}

// onDecision tries for a slashing if the decided value conflicts with anything that was signed before.
func (a *adversary) onDecision(p *plot, m duty.Message) {
	p.decided = m
	validators := p.validators()
	if p.bait != nil && p.bait.message == m {
		validators = append(validators, a.endangered(p, p.bait, p.id.Slot+1)...)
	}
	caught := slices.DeleteFunc(validators, func(v duty.ValidatorIndex) bool {
		return !a.slash(a.validator(v), a.memory.note(v, p.id.Slot, m))
	})
	a.sendPartials(bait, a.now, p, p.honest, m, a.ownPartials(caught, m))
}

// onPartials remembers what honest members sign, and tries for a slashing on any conflict.
func (a *adversary) onPartials(from cluster.OperatorID, frame *wire.Partials) {
	if a.inGang(from) {
		return
	}
	var caught []duty.ValidatorIndex
	for _, signature := range frame.Signatures {
		v := a.validator(signature.Validator)
		if v == nil || v.X(from) == 0 {
			continue
		}
		d := a.memory.note(v.Index, frame.Instance.Slot, frame.Message)
		d.add(tbls.Partial{X: v.X(from), Point: signature.Point})
		if a.lies != 0 && a.slash(v, d) {
			caught = append(caught, v.Index)
		}
	}
	p := a.join(from, frame.Instance)
	if p == nil {
		return
	}
	a.sendPartials(bait, a.now, p, p.honest, frame.Message, a.ownPartials(caught, frame.Message))
	p.decided = frame.Message
	p.learnDuties(frame)
	a.advance(p)
	if p.id.Kind == duty.KindRandaoReveal {
		a.onReveal(p, frame.Message)
	}
}

// onReveal moves the proposal on. A member that starts on a block when one is signed already has missed or forgotten it.
func (a *adversary) onReveal(reveal *plot, m duty.Message) {
	p := a.plotByID[wire.Instance{Committee: reveal.id.Committee, Slot: reveal.id.Slot, Kind: duty.KindProposal}]
	if p == nil || len(p.duties) == 0 {
		return
	}
	if proposer := p.duties[0].Validator; len(a.memory.conflicts(proposer, duty.Header{Slot: p.id.Slot})) > 0 {
		a.sendPartials(bait, a.now, reveal, reveal.honest, m, a.ownPartials([]duty.ValidatorIndex{proposer}, m))
		p.rerun = true
		clear(p.done) // whatever we told that member is lost
	}
	a.advance(p)
}

// slash submits each message of a signing's conflicts whose signature the gang can complete. It reports whether the conflicts are new.
func (a *adversary) slash(v *cluster.Validator, d *signing) bool {
	if v == nil {
		return false // it has left us
	}
	conflicts := a.memory.conflicts(v.Index, d.message)
	if len(conflicts) == 0 {
		return false
	}
	for _, side := range append(conflicts, d) {
		if side.submitted {
			continue
		}
		if signature, ok := a.complete(v, side); ok {
			a.submit(v, side, signature)
		}
	}
	news := !d.cosigned
	d.cosigned = true
	return news
}

func (a *adversary) submit(v *cluster.Validator, d *signing, signature tbls.Signature) {
	signed := duty.Signed{
		Duty:    duty.Duty{Kind: d.message.Kind(), Slot: d.slot, Validator: v.Index},
		Message: d.message, Value: a.memory.valueBehind(d.message), Signature: signature,
	}
	for _, issued := range a.rosters[roster{signed.Duty.Kind, a.Chain.EpochOf(d.slot)}] {
		if issued.Validator == v.Index {
			signed.Duty.CommitteeIndex = issued.CommitteeIndex
		}
	}
	if signed.Value != nil {
		d.submitted = true
		signed.Timeless = true // an old vote still gets its validator slashed
		a.actions = append(a.actions, engine.Submit{Signed: signed})
		a.countLies(bait)
	}
}
