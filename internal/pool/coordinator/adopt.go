package coordinator

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// adoptPublished copies into the registry what only the cluster file has, as happens when the registry is an older
// backup. Otherwise the next command would overwrite the cluster file and lose those validators.
func (p *Pool) adoptPublished() {
	file, err := manifest.LoadClusterFile(p.path(ClusterFile))
	if err != nil || file.Definition.Key != p.definition.Key || !file.Signed() {
		return
	}
	for _, record := range file.Operators {
		if known, listed := p.registry.Operators[record.ID]; !listed || known.Member() == record.Member() && record.Sequence > known.Sequence {
			p.registry.Operators[record.ID] = record
		}
	}
	p.adopt(file.Validators)
}

// adopt enters the certificates that are new to the registry: those of an unknown key, of a planned validator, or of a
// later generation. The caller has checked their signatures. An operator that loses its last seat in this way is
// retired.
func (p *Pool) adopt(certificates []*manifest.Certificate) {
	byKey, plansByTicket := p.entriesByKey(), map[manifest.Digest]*entry{}
	for _, e := range p.entries(onlyPlanned) {
		plansByTicket[e.Plan.Ticket] = e
	}
	var mayHaveLeft []cluster.OperatorID
	for _, c := range certificates {
		if c == nil || !p.owns(c) {
			continue
		}
		e := cmp.Or(byKey[c.PublicKey], plansByTicket[c.Ticket])
		switch {
		case e == nil:
			e = &entry{Certificate: c, InForce: true, Found: true}
			p.registry.Validators = append(p.registry.Validators, e)
		case onlyPlanned(e) || c.Succeeds(e.Certificate):
			mayHaveLeft = append(mayHaveLeft, e.seated()...)
			delete(plansByTicket, c.Ticket)
			e.adopt(c)
		default:
			continue
		}
		byKey[c.PublicKey] = e
		mayHaveLeft = append(mayHaveLeft, c.Former.IDs()...)
	}
	p.retireSeatless(mayHaveLeft)
}

// owns reports whether a certificate's validator parameters and ticket are possible for a validator of this pool.
func (p *Pool) owns(c *manifest.Certificate) bool {
	return p.definition.Allows(c.ValidatorParameters) == nil && dkg.TicketFits(&c.Sharing)
}

// adopt is restoreCertificate for a certificate that a thief of the pool key may have made. If the certificate does not
// match the entry's plan, the validator is marked Found, and never gets a deposit.
func (e *entry) adopt(c *manifest.Certificate) {
	if onlyPlanned(e) && !e.Plan.madeAs(c) {
		e.Found = true
	}
	e.restoreCertificate(c)
	e.InForce = e.Found
}

// restoreCertificate gives the entry a certificate that the registry had lost. The registry may also have lost the fact
// that the deposit was sent, so a validator that still lacks its deposit is marked Recovered.
func (e *entry) restoreCertificate(c *manifest.Certificate) {
	e.certify(c)
	e.Recovered = e.lacksDeposit()
}

// madeAs reports whether a certificate that has the plan's ticket really came from the plan. A thief of the pool key
// could have used the ticket for a DKG among other members, or for the import of another key.
func (plan *planned) madeAs(c *manifest.Certificate) bool {
	switch {
	case !dkg.TicketFits(&c.Sharing):
		return false
	case c.Imported():
		return true // the ticket is derived from the key, and only the key's owner can certify an import
	case c.ValidatorParameters != plan.ValidatorParameters:
		return false
	case c.Generation > 0:
		return true // the guardian has approved these members
	}
	return slices.Equal(c.Members.IDs(), plan.Members)
}

// retireSeatless retires each of these operators that has no seat left, on the assumption that the staker replaced it.
func (p *Pool) retireSeatless(hadSeats []cluster.OperatorID) {
	seats := p.seats()
	for _, id := range hadSeats {
		if seats[id] == 0 {
			p.retire(id)
		}
	}
}
