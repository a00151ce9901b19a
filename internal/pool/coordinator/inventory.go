package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// mostListed bounds the validators that one operator can list.
const mostListed = 1 << 17

// catchUp brings the book up to date, since an old copy of it cannot be told from a current one. To act on an old one
// would forget validators that run, or give an imported key to a second committee.
// It returns how each certified validator stands, in the book's order.
func (p *Pool) catchUp(ctx context.Context) []ValidatorSummary {
	t := p.newTalk(ctx)
	defer t.end()
	return t.catchUp()
}

// catchUp asks twice. The census finds the validators that the book lacks, and the survey what became of those that it has.
func (t *talk) catchUp() []ValidatorSummary {
	t.Progress("asking the operators", 0, len(t.registry.Validators))
	t.takeInventory()
	seatedBefore := slices.Collect(maps.Keys(t.seats()))
	summaries := t.survey(t.entries(certified))
	t.retireSeatless(seatedBefore)
	return summaries
}

// takeInventory has the operators list what they hold, takes into the book what it lacks, and returns their lists.
func (t *talk) takeInventory() []*keyList {
	lists := t.fetchLists()
	found := t.fetchCertificates(lists)
	t.adopt(found)
	t.preferLiveDealings(found, lists)
	return lists
}

// keyList is what one operator says that it holds for this pool. Nothing proves it.
type keyList struct {
	operator   cluster.OperatorID
	keys       []keyapi.Inquiry
	pages      int  // how many it says there are
	mostKeys   int  // we take no more, or a liar could list for ever
	incomplete bool // it did not answer, or listed more than we take: it may hold any key
}

func (t *talk) fetchLists() (lists []*keyList) {
	for id, record := range t.registry.Operators {
		if t.askRetired || !t.registry.Retired[id] {
			// Its capacity may have grown since the card that we have, and shares on their way out take up none.
			lists = append(lists, &keyList{operator: id, mostKeys: 2*min(record.Capacity, mostListed/2) + 32})
		}
	}
	// The first page says how many there are.
	canvass(t, keyapi.List, lists, func(l *keyList, ask asker[int, keyapi.Page]) { ask(l.operator, 0, l.addPage) })
	canvass(t, keyapi.List, lists, func(l *keyList, ask asker[int, keyapi.Page]) {
		for number := 1; number < l.pages; number++ {
			ask(l.operator, number, l.addPage)
		}
	})
	return lists
}

func (l *keyList) addPage(page keyapi.Page, err error) {
	mostPages, room := l.mostKeys/keyapi.PageSize+1, l.mostKeys-len(l.keys)
	if err != nil || page.Pages > mostPages || len(page.Keys) > room {
		l.incomplete = true
	}
	l.pages = min(page.Pages, mostPages)
	l.keys = append(l.keys, page.Keys[:min(len(page.Keys), room)]...)
}

// fetchCertificates asks for the certificate of whatever is listed and may be news: a key that the book lacks, a later
// generation, or another dealing of the same. It returns those that verify, once for each operator that showed one.
func (t *talk) fetchCertificates(lists []*keyList) []*manifest.Certificate {
	inRegistry := map[tbls.PublicKey]keyapi.Inquiry{}
	for _, c := range t.Validators() {
		inRegistry[c.PublicKey] = keyapi.Listed(&c.Sharing)
	}
	shown := map[*keyList]*[]*manifest.Certificate{} // a slice each, since answers are heard side by side
	canvass(t, keyapi.Survey, lists, func(l *keyList, ask asker[keyapi.Inquiry, keyapi.Holding]) {
		theirs := new([]*manifest.Certificate)
		shown[l] = theirs
		for _, listed := range l.keys {
			ours, onlyPending := inRegistry[listed.PublicKey], listed.Generations == 0
			if onlyPending || listed.Generations < ours.Generations || listed == ours {
				continue
			}
			ask(l.operator, keyapi.Inquiry{PublicKey: listed.PublicKey}, func(h keyapi.Holding, _ error) {
				if c := h.Newer; c != nil && t.credible(c) && c.Verify() == nil {
					*theirs = append(*theirs, c)
				}
			})
		}
	})
	var all []*manifest.Certificate
	for _, theirs := range shown {
		all = append(all, *theirs...)
	}
	return all
}

// credible reports whether a certificate takes more than the pool key to forge: the guardian, the whole key, or our own operators.
func (p *Pool) credible(c *manifest.Certificate) bool {
	return c.Generation > 0 || c.Imported() || p.hasRecords(c)
}

// preferLiveDealings chooses between two dealings of one import, of which neither succeeds the other. The one that
// more of its members hold is the one that can sign. A rival also needs more than f, so that liars alone bring in none.
func (p *Pool) preferLiveDealings(found []*manifest.Certificate, lists []*keyList) {
	listedBy := map[keyapi.Inquiry][]cluster.OperatorID{}
	for _, l := range lists {
		for _, listed := range l.keys {
			listedBy[listed] = append(listedBy[listed], l.operator)
		}
	}
	holders := func(c *manifest.Certificate) int {
		return len(filter(c.Members, func(m manifest.Member) bool { return slices.Contains(listedBy[keyapi.Listed(&c.Sharing)], m.ID) }))
	}
	byKey := p.entriesByKey()
	for _, rival := range found {
		e := byKey[rival.PublicKey]
		if e == nil || !p.owns(rival) || !rival.Imported() || rival.Generation > 0 || e.Certificate.Generation > 0 {
			continue
		}
		if holders(rival) > max(holders(e.Certificate), rival.Members.F()) {
			e.Certificate = rival
		}
	}
}
