package duty

// Agenda returns all that may be done in a slot, given the duties that the beacon node issued for it and for
// the slot SelectionLead later. A duty comes after the one that it needs. Most aggregates on it will not be selected.
func (c *Chain) Agenda(issued, ahead []Duty, registers func(Duty) bool) (agenda []Duty) {
	add := func(d Duty) {
		if needed, ok := d.Kind.Needs(); ok {
			agenda = append(agenda, d.As(needed))
		}
		agenda = append(agenda, d)
	}
	for _, d := range issued {
		add(d)
		if d.Kind == KindAttestation && c.AggregatorsPerCommittee > 0 {
			add(d.As(KindAggregate))
		}
		if d.Kind == KindAttestation && registers(d) {
			add(d.As(KindRegistration)) // which makes it once an epoch, and spreads them evenly
		}
		for subnet := range uint64(SyncSubnets) {
			if d.Subnets&(1<<subnet) != 0 && c.AggregatorsPerSyncSubnet > 0 {
				add(Duty{Kind: KindContribution, Slot: d.Slot, Validator: d.Validator, CommitteeIndex: subnet})
			}
		}
	}
	for _, d := range ahead {
		if d.Kind == KindAttestation && c.AggregatorsPerCommittee > 0 {
			d.Slot -= SelectionLead
			add(d.As(KindEarlySelection))
		}
	}
	return agenda
}
