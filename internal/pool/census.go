package pool

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/parley"
)

// mostListed bounds the validators that one operator can list.
const mostListed = 1 << 17

// catchUp brings the book up to date, since an old copy of it cannot be told from a current one. To act on an old one
// would forget validators that run, or give an imported key to a second committee.
func (p *Pool) catchUp(ctx context.Context) []Standing {
	t := p.newTalk(ctx)
	defer t.end()
	return t.catchUp()
}

func (t *talk) catchUp() []Standing {
	t.Progress("asking the operators", 0, len(t.book.Validators))
	t.takeCensus()
	seated := t.seats()
	standings := t.survey(t.entries(certified))
	t.retireSeatless(slices.Collect(maps.Keys(seated)))
	return standings
}

// roll is what one operator says that it holds for this pool.
type roll struct {
	id      cluster.OperatorID
	pages   int
	keys    []parley.Inquiry
	partial bool // it did not answer, or listed more than we take
}

func (t *talk) rollCall() (rolls []*roll) {
	for id := range t.book.Operators {
		if t.thorough || !t.book.Retired[id] {
			rolls = append(rolls, &roll{id: id, pages: 1})
		}
	}
	for _, first := range []int{0, 1} { // the first page says how many there are
		canvass(t, parley.List, rolls, func(r *roll, ask asker[int, parley.Page]) {
			// Its capacity may have grown since the card that we have, and shares on their way out take up none.
			most := 2*min(t.book.Operators[r.id].Capacity, mostListed/2) + 32
			for number := first; number < r.pages; number++ {
				ask(r.id, number, func(page parley.Page, err error) {
					r.partial = r.partial || err != nil || page.Pages > most/parley.PageSize+1 || len(page.Keys) > most-len(r.keys)
					r.pages, r.keys = min(page.Pages, most/parley.PageSize+1), append(r.keys, page.Keys[:min(len(page.Keys), most-len(r.keys))]...)
				})
			}
		})
	}
	return rolls
}

// takeCensus adopts what the operators hold, and returns their lists.
func (t *talk) takeCensus() []*roll {
	rolls := t.rollCall()
	holders := map[parley.Inquiry][]cluster.OperatorID{}
	for _, r := range rolls {
		for _, held := range r.keys {
			holders[held] = append(holders[held], r.id)
		}
	}
	support := func(c *deed.Certificate) (count int) {
		for _, m := range c.Members {
			if slices.Contains(holders[listing(c)], m.ID) {
				count++
			}
		}
		return count
	}
	found := t.census(rolls)
	t.adopt(found)

	// Of two dealings of one import, the one that more members hold is the one that can sign.
	byKey := map[bls.PublicKey]*entry{}
	for _, e := range t.entries(certified) {
		byKey[e.Certificate.PublicKey] = e
	}
	for _, rival := range found {
		if e := byKey[rival.PublicKey]; e != nil && rival.Imported() && rival.Generation == 0 && e.Certificate.Generation == 0 &&
			t.charter.Allows(rival.Terms) == nil && ceremony.TicketFits(&rival.Record) && support(rival) > max(support(e.Certificate), rival.Members.F()) {
			e.Certificate = rival
		}
	}
	return rolls
}

func listing(c *deed.Certificate) parley.Inquiry {
	return parley.Inquiry{PublicKey: c.PublicKey, Generations: c.Generation + 1, Dealt: c.Dealt()}
}

// census fetches the certificates that operators have, and the book lacks.
func (t *talk) census(rolls []*roll) []*deed.Certificate {
	known := map[bls.PublicKey]parley.Inquiry{}
	for _, c := range t.Validators() {
		known[c.PublicKey] = listing(c)
	}
	found := map[*roll]*[]*deed.Certificate{}
	canvass(t, parley.Survey, rolls, func(r *roll, ask asker[parley.Inquiry, parley.Holding]) {
		theirs := new([]*deed.Certificate)
		found[r] = theirs
		for _, held := range r.keys {
			if ours := known[held.PublicKey]; held.Generations >= max(1, ours.Generations) && held != ours {
				ask(r.id, parley.Inquiry{PublicKey: held.PublicKey}, func(h parley.Holding, _ error) {
					if c := h.Newer; c != nil && t.credible(c) && c.Verify() == nil {
						*theirs = append(*theirs, c)
					}
				})
			}
		}
	})
	var all []*deed.Certificate
	for _, theirs := range found {
		all = append(all, *theirs...)
	}
	return all
}

// credible reports whether a certificate takes more than the pool key to forge: the guardian, the whole key, or our own operators.
func (p *Pool) credible(c *deed.Certificate) bool {
	return c.Generation > 0 || c.Imported() || p.hasCards(c)
}

func (p *Pool) hasCards(c *deed.Certificate) bool {
	return !slices.ContainsFunc(c.Members, func(m deed.Member) bool { return p.book.Operators[m.ID].Member() != m })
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

// adopt takes in signed certificates that are news to the book.
func (p *Pool) adopt(certificates []*deed.Certificate) {
	planned, byKey := map[deed.Digest]*entry{}, map[bls.PublicKey]*entry{}
	for _, e := range p.book.Validators {
		if certified(e) {
			byKey[e.Certificate.PublicKey] = e
		} else {
			planned[e.Plan.Ticket] = e
		}
	}
	var left []cluster.OperatorID
	for _, c := range certificates {
		if c == nil || p.charter.Allows(c.Terms) != nil || !ceremony.TicketFits(&c.Record) {
			continue
		}
		switch e := cmp.Or(byKey[c.PublicKey], planned[c.Ticket]); {
		case e == nil:
			e = &entry{Certificate: c, InForce: true, Found: true}
			p.book.Validators, byKey[c.PublicKey] = append(p.book.Validators, e), e
			left = append(left, c.Former.IDs()...)
		case e.Plan != nil || c.Succeeds(e.Certificate):
			left = slices.Concat(left, e.seated(), c.Former.IDs())
			e.Found = e.Found || e.Plan != nil && !e.Plan.madeAs(c)
			delete(planned, c.Ticket)
			e.certify(c)
			e.InForce, e.Recovered, byKey[c.PublicKey] = e.Found, e.lacksDeposit(), e
		}
	}
	p.retireSeatless(left)
}

// madeAs reports whether a certificate with the plan's ticket is the plan's outcome. A thief of the
// pool key could have sealed a first one with other members, or for an import, with another key.
func (plan *planned) madeAs(c *deed.Certificate) bool {
	return ceremony.TicketFits(&c.Record) && (c.Imported() || c.Terms == plan.Terms && (c.Generation > 0 || slices.Equal(c.Members.IDs(), plan.Members)))
}

// retireSeatless takes those that had a seat, and have none now, for replaced.
func (p *Pool) retireSeatless(ids []cluster.OperatorID) {
	seats := p.seats()
	for _, id := range ids {
		if seats[id] == 0 {
			p.retire(id)
		}
	}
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
	if p.book.Retired == nil {
		p.book.Retired = map[cluster.OperatorID]bool{}
	}
	p.book.Retired[id] = true
}
