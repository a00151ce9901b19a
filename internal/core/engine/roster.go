package engine

import (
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

	duties    map[duty.Slot][]duty.Duty
	listed    map[dutyList]bool                    // for State alone
	attesters map[duty.Epoch][]duty.ValidatorIndex // for Upcoming alone
}

func newRoster(cfg *Config) *roster {
	return &roster{
		cfg: cfg, ownWait: cfg.AttestationWait,
		duties: map[duty.Slot][]duty.Duty{}, listed: map[dutyList]bool{}, attesters: map[duty.Epoch][]duty.ValidatorIndex{},
	}
}

// dutyList names one kind's duties in one epoch.
type dutyList struct {
	kind  duty.Kind
	epoch duty.Epoch
}

// replace takes an epoch's duties of one kind.
func (r *roster) replace(update Duties) {
	r.noteList(update)
	first := r.cfg.Chain.FirstSlot(update.Epoch)
	end := r.cfg.Chain.FirstSlot(update.Epoch + 1)
	counts := map[duty.Slot]int{}
	for i := range update.Duties {
		counts[update.Duties[i].Slot]++
	}
	for s := first; s < end; s++ {
		others := slices.DeleteFunc(r.duties[s], func(d duty.Duty) bool { return d.Kind == update.Kind })
		r.duties[s] = slices.Grow(others, counts[s]) // appending alone would leave four times the list as garbage
	}
	for _, d := range update.Duties {
		if d.Kind == update.Kind && d.Slot >= first && d.Slot < end {
			r.duties[d.Slot] = append(r.duties[d.Slot], d)
		}
	}
}

// noteList remembers that a list has come, before it replaces the last one.
// An empty list of attesters that takes duties away is a withdrawal, and the true list is still to come.
func (r *roster) noteList(update Duties) {
	withdrawn := false
	if update.Kind == duty.KindAttestation && len(update.Duties) == 0 {
		attests := func(d duty.Duty) bool { return d.Kind == update.Kind }
		for s := r.cfg.Chain.FirstSlot(update.Epoch); s < r.cfg.Chain.FirstSlot(update.Epoch+1); s++ {
			withdrawn = withdrawn || slices.ContainsFunc(r.duties[s], attests)
		}
	}
	r.listed[dutyList{update.Kind, update.Epoch}] = !withdrawn
	if update.Kind == duty.KindAttestation {
		attesters := make([]duty.ValidatorIndex, len(update.Duties))
		for i, d := range update.Duties {
			attesters[i] = d.Validator
		}
		r.attesters[update.Epoch] = attesters
	}
}

// forget drops what is past in a slot. Our clock alone does not make a duty past: the clock may be ahead, and come back.
func (r *roster) forget(present, head duty.Slot) {
	maps.DeleteFunc(r.duties, func(s duty.Slot, _ []duty.Duty) bool { return s < present && s <= head })
	sureEpoch := r.cfg.Chain.EpochOf(min(present, head))
	maps.DeleteFunc(r.listed, func(l dutyList, _ bool) bool { return l.epoch < sureEpoch })
	maps.DeleteFunc(r.attesters, func(epoch duty.Epoch, _ []duty.ValidatorIndex) bool { return epoch < sureEpoch })
}

// agenda returns a slot's duties.
// It leaves out those of validators whose seats we have not taken up yet, or have just left.
func (r *roster) agenda(s duty.Slot) []duty.Duty {
	registers := func(d duty.Duty) bool { return r.policyOf(d).Builder }
	all := r.cfg.Chain.Agenda(r.duties[s], r.duties[s+duty.SelectionLead], registers)
	if !r.cfg.Chain.RulesAt(s + 1).HashBased {
		all = append(all, duty.EarlyReveals(r.duties[s+1])...)
	}
	all = append(all, r.preparations(s)...)
	return slices.DeleteFunc(all, func(d duty.Duty) bool { return r.validatorOf(d) == nil })
}

// preparations returns the duties of a slot that prepare for later proposals.
func (r *roster) preparations(s duty.Slot) (agenda []duty.Duty) {
	for _, lead := range r.cfg.Chain.PreparationLeads() {
		for _, d := range r.duties[s+lead] {
			if d.Kind != duty.KindProposal {
				continue
			}
			// The generation that holds the key now signs, under the policy of the proposal's epoch.
			signer := duty.Duty{Slot: s, Validator: d.Validator, ProposalSlot: d.Slot}
			if r.validatorOf(signer) != nil {
				agenda = append(agenda, r.cfg.Chain.Preparations(d, s, len(r.listedBuilders(signer)))...)
			}
		}
	}
	return agenda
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
