package engine

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// roster holds the duties that our beacon node has announced, and says which generation does each, under which policy.
type roster struct {
	cfg     *Config
	ownWait time.Duration // the operator's own AttestationWait, for the pools that have set none

	attesters map[duty.Slot]attesters
	others    map[duty.Slot][]duty.Duty
	listed    map[dutyList]bool // for State alone

	registering map[duty.Slot]bool // what anyRegisters has found, since the lists or the seats last changed

	preferred map[preferences]duty.Slot // when we first had each one's whole signature
}

// preferences names those of one proposal. A reorg calls for new ones.
type preferences struct {
	turn
	dependentRoot duty.Root
}

func preferencesOf(d duty.Duty) preferences {
	return preferences{turn{d.ProposalSlot, d.Validator}, d.DependentRoot}
}

func newRoster(cfg *Config) *roster {
	return &roster{
		cfg: cfg, ownWait: cfg.AttestationWait,
		attesters: map[duty.Slot]attesters{}, others: map[duty.Slot][]duty.Duty{},
		listed: map[dutyList]bool{}, registering: map[duty.Slot]bool{},
		preferred: map[preferences]duty.Slot{},
	}
}

// dutyList names one kind's duties in one epoch.
type dutyList struct {
	kind  duty.Kind
	epoch duty.Epoch
}

// replace takes an epoch's duties of one kind.
func (r *roster) replace(update Duties) {
	first := r.cfg.Chain.FirstSlot(update.Epoch)
	end := r.cfg.Chain.FirstSlot(update.Epoch + 1)
	if update.Kind == duty.KindAttestation {
		r.replaceAttesters(update, first, end)
		return
	}
	r.listed[dutyList{update.Kind, update.Epoch}] = true
	for s := first; s < end; s++ {
		r.others[s] = slices.DeleteFunc(r.others[s], func(d duty.Duty) bool { return d.Kind == update.Kind })
	}
	for _, d := range update.Duties {
		if d.Kind == update.Kind && d.Slot >= first && d.Slot < end {
			r.others[d.Slot] = append(r.others[d.Slot], d)
		}
	}
}

// replaceAttesters takes an empty list that takes duties away for a withdrawal. The true list is then still to come.
func (r *roster) replaceAttesters(update Duties, first, end duty.Slot) {
	clear(r.registering)
	slots, withdrawn := bySlot(update.Duties, first, end), false
	for s := first; s < end; s++ {
		withdrawn = withdrawn || len(update.Duties) == 0 && r.hasAttesters(s)
		r.attesters[s] = slots[s-first]
	}
	r.listed[dutyList{update.Kind, update.Epoch}] = !withdrawn
}

func (r *roster) hasAttesters(s duty.Slot) bool { return len(r.attesters[s].validators) > 0 }

// issued yields the duties that the node has listed for a slot.
func (r *roster) issued(s duty.Slot) iter.Seq[duty.Duty] {
	return func(yield func(duty.Duty) bool) {
		for _, d := range r.others[s] {
			if !yield(d) {
				return
			}
		}
		r.attesters[s].all(yield)
	}
}

// forget drops what is past in a slot. Our clock alone does not make a duty past: the clock may be ahead, and come back.
func (r *roster) forget(present, head duty.Slot) {
	maps.DeleteFunc(r.others, func(s duty.Slot, _ []duty.Duty) bool { return s < present && s <= head })
	maps.DeleteFunc(r.attesters, func(s duty.Slot, _ attesters) bool { return s < present && s <= head })
	maps.DeleteFunc(r.registering, func(s duty.Slot, _ bool) bool { return s != present })
	maps.DeleteFunc(r.preferred, func(p preferences, _ duty.Slot) bool { return p.slot < present && p.slot <= head })
	sureEpoch := r.cfg.Chain.EpochOf(min(present, head))
	maps.DeleteFunc(r.listed, func(l dutyList, _ bool) bool { return l.epoch < sureEpoch })
}

// agenda yields a slot's duties of the kinds that are wanted. A large operator's take long to go through, so wanted is asked
// for each duty, before anything is looked up.
// It leaves out those of validators whose seats we have not taken up yet, or have just left.
func (r *roster) agenda(s duty.Slot, wanted func(duty.Kind) bool) iter.Seq[duty.Duty] {
	return func(yield func(duty.Duty) bool) {
		registers := func(d duty.Duty) bool {
			return wanted(duty.KindRegistration) && r.anyRegisters(s) && r.policyOf(d).Builder
		}
		rest := r.preparations(s)
		if !r.cfg.Chain.RulesAt(s + 1).HashBased {
			rest = append(duty.EarlyReveals(r.others[s+1]), rest...)
		}
		for _, part := range [...]iter.Seq[duty.Duty]{
			r.cfg.Chain.AgendaOf(r.issued(s), r.attesters[s+duty.SelectionLead].all, registers), slices.Values(rest),
		} {
			for d := range part {
				if wanted(d.Kind) && r.validatorOf(d) != nil && !yield(d) {
					return
				}
			}
		}
	}
}

// isFree reports whether a slot's agenda is surely empty. To go through one takes some twenty allocations, even then.
func (r *roster) isFree(s duty.Slot) bool {
	return !r.hasAttesters(s) && !r.hasAttesters(s+duty.SelectionLead) && len(r.others[s])+len(r.others[s+1])+len(r.preparations(s)) == 0
}

// anyRegisters reports whether one of a slot's attesters has a policy with builders.
func (r *roster) anyRegisters(s duty.Slot) bool {
	registers, known := r.registering[s]
	if !known {
		for d := range r.attesters[s].all {
			if registers = r.policyOf(d).Builder; registers {
				break
			}
		}
		r.registering[s] = registers
	}
	return registers
}

// preparations returns the duties of a slot that prepare for later proposals.
func (r *roster) preparations(s duty.Slot) (agenda []duty.Duty) {
	leads := r.cfg.Chain.PreparationLeads()
	for lead := leads[0]; lead > 0; lead-- {
		for _, d := range r.others[s+lead] {
			if d.Kind != duty.KindProposal {
				continue
			}
			// The generation that holds the key now signs, under the policy of the proposal's epoch.
			signer := duty.Duty{Slot: s, Validator: d.Validator, ProposalSlot: d.Slot}
			switch {
			case r.validatorOf(signer) == nil:
			case slices.Contains(leads, lead):
				agenda = append(agenda, r.cfg.Chain.Preparations(d, s, len(r.listedBuilders(signer)))...)
			case !r.cfg.Chain.RulesAt(d.Slot).HashBased: // there each try takes a leaf, which must be booked ahead
				agenda = append(agenda, slices.DeleteFunc(r.cfg.Chain.Preparations(d, s, 0), r.hadPreferences)...)
			}
		}
	}
	return agenda
}

// hadPreferences reports whether a proposal's preferences were signed before a try's slot. Without them its block may be lost.
func (r *roster) hadPreferences(try duty.Duty) bool {
	signedIn, areSigned := r.preferred[preferencesOf(try)]
	return areSigned && signedIn < try.Slot
}

func (r *roster) notePreferences(signed duty.Duty) {
	if !r.hadPreferences(signed) {
		r.preferred[preferencesOf(signed)] = signed.Slot
	}
}

// validatorOf returns the generation of the validator that signs a duty, or nil if the duty is not ours.
func (r *roster) validatorOf(d duty.Duty) *cluster.Validator {
	return r.cfg.Cluster.During(d.Validator, r.cfg.Chain.EpochOf(d.Slot))
}

func (r *roster) instanceOf(d duty.Duty) wire.Instance {
	return wire.InstanceOf(r.validatorOf(d).Committee(), d)
}

// policyOf returns the policy under which a duty is done. It is zero if the duty is not ours.
func (r *roster) policyOf(d duty.Duty) duty.Policy {
	v := r.validatorOf(d)
	if v == nil {
		return duty.Policy{}
	}
	return v.PolicyAt(r.cfg.Chain.EpochOf(d.Slot)).Policy
}

func (r *roster) proposerConfigOf(d duty.Duty) duty.ProposerConfig {
	v := r.validatorOf(d)
	epoch := r.cfg.Chain.EpochOf(d.PolicySlot())
	inForce := v.PolicyAt(epoch)
	// To a relay, an import is a change of policy: it holds the earlier client's registration until it gets a newer one.
	// So is a resharing, since the generation before may have been an import whose registration never got through.
	inForce.From = max(inForce.From, v.LowWatermark.Target)
	config := r.cfg.Preferences.For(v.PublicKey, inForce, epoch)
	if r.cfg.Chain.RulesIn(epoch).SeparatePayload {
		config.Builder = inForce.Policy.Builder // a bid names whom it pays, so a new policy needs no pause
	}
	return config
}

// listedBuilders returns the builders that the policy of a duty has us ask.
func (r *roster) listedBuilders(d duty.Duty) []duty.ListedBuilder {
	config := r.proposerConfigOf(d)
	if !config.Builder {
		return nil
	}
	return config.Builders.Builders()
}
