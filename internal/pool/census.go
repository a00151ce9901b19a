package pool

import (
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/parley"
)

// catchUp brings the book up to date, since an old copy of it cannot be told from a current one. To act on an old one
// would forget validators that run, or give an imported key to a second committee.
func (p *Pool) catchUp(ctx context.Context) []Standing {
	p.Progress("asking the operators", 0, len(p.book.Validators))
	t := p.newTalk(ctx)
	defer t.end()
	p.adopt(t.census())
	seated := p.seats()
	standings := t.survey(p.entries(certified))
	now := p.seats()
	for id := range seated {
		if now[id] == 0 {
			p.retire(id) // it was replaced since the copy was made
		}
	}
	return standings
}

// census returns the certificates of validators that operators serve for this pool, and of which the book has none.
func (t *talk) census() []*deed.Certificate {
	type roll struct {
		id    cluster.OperatorID
		pages int
		keys  []bls.PublicKey
		found []*deed.Certificate
	}
	var rolls []*roll
	for id := range t.book.Operators {
		if !t.book.Retired[id] {
			rolls = append(rolls, &roll{id: id, pages: 1})
		}
	}
	known := map[bls.PublicKey]bool{}
	for _, c := range t.Validators() {
		known[c.PublicKey] = true
	}
	for _, first := range []int{0, 1} { // the first page says how many there are
		canvass(t, parley.List, rolls, func(r *roll, ask asker[int, parley.Page]) {
			for number := first; number < r.pages; number++ {
				ask(r.id, number, func(page parley.Page, _ error) {
					r.pages = min(page.Pages, parley.MaxQuestions)
					r.keys = append(r.keys, slices.DeleteFunc(page.Keys, func(key bls.PublicKey) bool { return known[key] })...)
				})
			}
		})
	}
	canvass(t, parley.Survey, rolls, func(r *roll, ask asker[parley.Inquiry, parley.Holding]) {
		// A liar can list any number. An honest operator's that are left over turn up in the next command.
		for _, key := range r.keys[:min(len(r.keys), parley.MaxQuestions)] {
			ask(r.id, parley.Inquiry{PublicKey: key}, func(h parley.Holding, _ error) {
				if h.Newer != nil && h.Newer.Verify() == nil {
					r.found = append(r.found, h.Newer)
				}
			})
		}
	})
	var found []*deed.Certificate
	for _, r := range rolls {
		found = append(found, r.found...)
	}
	return found
}

// adoptPublished takes in what the cluster file has and the book lacks, before the next command overwrites it.
func (p *Pool) adoptPublished() {
	file, err := deed.LoadCluster(p.path(ClusterFile))
	if err != nil || file.Charter.Key != p.charter.Key || !file.Signed() {
		return
	}
	for _, card := range file.Operators {
		if known, listed := p.book.Operators[card.ID]; !listed || known.Member() == card.Member() && card.Edition > known.Edition {
			p.book.Operators[card.ID] = card
		}
	}
	p.adopt(file.Validators)
}

// adopt takes in validators, by their signed certificates, of which the book has none.
func (p *Pool) adopt(certificates []*deed.Certificate) {
	byTicket, known := map[deed.Digest]*entry{}, map[bls.PublicKey]bool{}
	for _, e := range p.book.Validators {
		if byTicket[e.ticket()] = e; certified(e) {
			known[e.Certificate.PublicKey] = true
		}
	}
	for _, c := range certificates {
		if c == nil || known[c.PublicKey] || p.charter.Allows(c.Terms) != nil || c.Imported() && c.Ticket != ceremony.ImportTicket(c.PublicKey) {
			continue
		}
		switch e := byTicket[c.Ticket]; {
		case e == nil:
			e = &entry{Certificate: c, InForce: true, Found: true}
			p.book.Validators, byTicket[c.Ticket], known[c.PublicKey] = append(p.book.Validators, e), e, true
		case e.Plan != nil && e.Plan.madeAs(c):
			e.certify(c)
			e.Recovered, known[c.PublicKey] = e.lacksDeposit(), true
		}
	}
}

// madeAs reports whether a certificate with the plan's ticket is the plan's outcome. A thief of the
// pool key could have sealed a first one with other members, or for an import, with another key.
func (plan *planned) madeAs(c *deed.Certificate) bool {
	if c.Imported() {
		return plan.Imported() && c.Ticket == ceremony.ImportTicket(c.PublicKey)
	}
	return c.Terms == plan.Terms && (c.Generation > 0 || slices.Equal(c.Members.IDs(), plan.Members))
}

// seats counts each operator's, planned ones too.
func (p *Pool) seats() map[cluster.OperatorID]int {
	seats := map[cluster.OperatorID]int{}
	for _, e := range p.book.Validators {
		for _, id := range e.seated() {
			seats[id]++
		}
	}
	return seats
}

func (p *Pool) retire(id cluster.OperatorID) {
	retired := map[cluster.OperatorID]bool{id: true}
	maps.Copy(retired, p.book.Retired)
	p.book.Retired = retired
}
