package coordinator

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// adoptPublished takes in what the cluster file has and the book lacks, before the next command overwrites it.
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

// adopt takes in the certificates that are news to the book: of a key that it lacks, of one of its plans, or of a later
// generation. The caller has checked that they are signed. Operators that so lose their last seat are retired.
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

// owns reports whether a certificate has terms and a ticket that one of this pool's validators can have.
func (p *Pool) owns(c *manifest.Certificate) bool {
	return p.definition.Allows(c.ValidatorParameters) == nil && dkg.TicketFits(&c.Sharing)
}

// adopt is regain for a certificate that may be a thief's. One that the book had not planned so gets no deposit.
func (e *entry) adopt(c *manifest.Certificate) {
	if onlyPlanned(e) && !e.Plan.madeAs(c) {
		e.Found = true
	}
	e.regain(c)
	e.InForce = e.Found
}

// regain moves a validator on to a certificate that the book had lost. Its deposit may have been lost with it, and sent.
func (e *entry) regain(c *manifest.Certificate) {
	e.certify(c)
	e.Recovered = e.lacksDeposit()
}

// madeAs reports whether a certificate with the plan's ticket is the plan's outcome. A thief of the
// pool key could have sealed a first one with other members, or for an import, with another key.
func (plan *planned) madeAs(c *manifest.Certificate) bool {
	switch {
	case !dkg.TicketFits(&c.Sharing):
		return false
	case c.Imported():
		return true // the ticket names the key, and only its owner can have certified it
	case c.ValidatorParameters != plan.ValidatorParameters:
		return false
	case c.Generation > 0:
		return true // the guardian has approved its members
	}
	return slices.Equal(c.Members.IDs(), plan.Members)
}

// retireSeatless takes those that had a seat, and have none now, for replaced.
func (p *Pool) retireSeatless(hadSeats []cluster.OperatorID) {
	seats := p.seats()
	for _, id := range hadSeats {
		if seats[id] == 0 {
			p.retire(id)
		}
	}
}
