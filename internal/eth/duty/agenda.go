package duty

import (
	"iter"
	"slices"
)

// Agenda returns all that may be done in a slot, given the duties that the beacon node issued for it and for
// the slot SelectionLead later. A duty comes after the one that it needs. Most aggregates on it will not be selected.
func (c *Chain) Agenda(issued, ahead []Duty, registers func(Duty) bool) []Duty {
	return slices.Collect(c.AgendaOf(slices.Values(issued), slices.Values(ahead), registers))
}

// AgendaOf yields the Agenda, which is up to five duties for each attestation.
func (c *Chain) AgendaOf(issued, ahead iter.Seq[Duty], registers func(Duty) bool) iter.Seq[Duty] {
	return func(yield func(Duty) bool) {
		var rules *Rules // of the slot, which is as a rule the same for all
		var slot Slot
		goesOn := true
		add := func(d Duty) {
			if needed, ok := d.Kind.Needs(); ok && !rules.HashBased {
				goesOn = goesOn && yield(d.As(needed))
			}
			goesOn = goesOn && yield(d)
		}
		for d := range issued {
			if rules == nil || slot != d.Slot {
				rules, slot = c.RulesAt(d.Slot), d.Slot
			}
			if c.addWhatFollows(d, rules, registers, add); !goesOn {
				return
			}
		}
		if c.AggregatorsPerCommittee == 0 {
			return
		}
		for d := range ahead {
			if d.Kind == KindAttestation && c.Aggregates(d.Slot) {
				if d.Slot -= SelectionLead; !yield(d.As(KindEarlySelection)) {
					return
				}
			}
		}
	}
}

// addWhatFollows adds a duty that the node has issued, and those that go with it.
func (c *Chain) addWhatFollows(d Duty, rules *Rules, registers func(Duty) bool, add func(Duty)) {
	add(d)
	if d.Kind == KindProposal && rules.Has(KindEnvelope) {
		add(d.As(KindEnvelope)) // which is owed only if the block is self-built
	}
	if d.Kind == KindAttestation && c.AggregatorsPerCommittee > 0 && !rules.HashBased {
		add(d.As(KindAggregate))
	}
	if d.Kind == KindAttestation && rules.Has(KindRegistration) && registers(d) {
		add(d.As(KindRegistration)) // which makes it once an epoch, and spreads them evenly
	}
	for subnet := range uint64(SyncSubnets) {
		if d.Subnets&(1<<subnet) != 0 && c.AggregatorsPerSyncSubnet > 0 && !c.RulesAt(d.Slot+1).HashBased {
			add(Duty{Kind: KindContribution, Slot: d.Slot, Validator: d.Validator, CommitteeIndex: subnet})
		}
	}
}

// PreparationLeads returns how many slots ahead of a proposal it is prepared for, the longest lead first.
// The first time gives builders an epoch's notice. The others make up for a miss, a reorg, or a restart of a node.
func (c *Chain) PreparationLeads() []Slot {
	epoch := Slot(c.SlotsPerEpoch)
	return slices.Compact([]Slot{epoch, max(epoch/4, 1), 1})
}

// IsRetry reports whether a preparation lies between the PreparationLeads. Only members that lack it try it there.
func (c *Chain) IsRetry(preparation Duty) bool {
	return preparation.Kind == KindProposerPreferences && !slices.Contains(c.PreparationLeads(), preparation.ProposalSlot-preparation.Slot)
}

// Preparations returns what is signed in slot s for a later proposal, whose policy names so many builders.
func (c *Chain) Preparations(proposal Duty, s Slot, builders int) (agenda []Duty) {
	rules := c.RulesAt(proposal.Slot)
	ahead := Duty{Slot: s, Validator: proposal.Validator, ProposalSlot: proposal.Slot}
	if rules.HashBased && !c.RulesAt(s).HashBased {
		return nil // the fork draws its first proposers anew
	}
	epoch := c.EpochOf(proposal.Slot)
	firstHashBased := rules.HashBased && epoch > 0 && !c.RulesIn(epoch-1).HashBased // gossip takes no preferences for it
	if rules.Has(KindProposerPreferences) && !firstHashBased {
		preferences := ahead.As(KindProposerPreferences)
		preferences.DependentRoot = proposal.DependentRoot
		agenda = append(agenda, preferences)
	}
	if rules.Has(KindBuilderAuth) {
		for place := range uint64(min(builders, MaxBuilders)) {
			auth := ahead.As(KindBuilderAuth)
			auth.CommitteeIndex = place
			agenda = append(agenda, auth)
		}
	}
	return agenda
}

// preparationPart adds the validator to what tells one preparation from another. A reorg can give a proposal to
// another validator of the same committee, whose message differs.
func preparationPart(d Duty, number uint64) uint64 {
	return uint64(d.Validator)<<32 + number
}
