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

// mostListed is the most validators that we accept in one operator's list.
const mostListed = 1 << 17

// updateRegistry brings the registry up to date with what the operators hold. Commands begin with it, because a restored
// registry looks just like a current one. Acting on an old registry would forget running validators, or give an imported
// key to a second committee. It returns a summary of each certified validator, in the registry's order.
func (p *Pool) updateRegistry(ctx context.Context) []ValidatorSummary {
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	return conns.updateRegistry()
}

// updateRegistry asks the operators twice. The inventory finds validators that the registry lacks. The survey then finds what
// has become of each validator in the registry.
func (conns *connections) updateRegistry() []ValidatorSummary {
	conns.Progress("asking the operators", 0, len(conns.registry.Validators))
	conns.takeInventory()
	seatedBefore := slices.Collect(maps.Keys(conns.seats()))
	summaries := conns.survey(conns.entries(certified))
	conns.retireSeatless(seatedBefore)
	return summaries
}

// takeInventory has the operators list what they hold, adds what the registry lacks, and returns the lists.
func (conns *connections) takeInventory() []*keyList {
	lists := conns.fetchLists()
	found := conns.fetchCertificates(lists)
	conns.adopt(found)
	conns.preferLiveDealings(found, lists)
	return lists
}

// keyList is what one operator says that it holds for this pool. The list comes with no proof.
type keyList struct {
	operator   cluster.OperatorID
	keys       []keyapi.Inquiry
	pages      int  // how many pages the operator claims to have
	mostKeys   int  // we accept no more, or a Byzantine operator could list keys for ever
	incomplete bool // the operator did not answer, or listed too many, so it may hold any key
}

func (conns *connections) fetchLists() (lists []*keyList) {
	for id, record := range conns.registry.Operators {
		if conns.askRetired || !conns.registry.Retired[id] {
			// Allow twice the capacity: the operator may have raised it since our record, and shares that await erasure
			// do not count against it.
			lists = append(lists, &keyList{operator: id, mostKeys: 2*min(record.Capacity, mostListed/2) + 32})
		}
	}
	// The first page says how many pages there are.
	askAll(conns, keyapi.List, lists, func(l *keyList, ask asker[int, keyapi.Page]) { ask(l.operator, 0, l.addPage) })
	askAll(conns, keyapi.List, lists, func(l *keyList, ask asker[int, keyapi.Page]) {
		for number := 1; number < l.pages; number++ {
			ask(l.operator, number, l.addPage)
		}
	})
	return lists
}

func (l *keyList) addPage(page keyapi.Page, err error) {
	mostPages, free := l.mostKeys/keyapi.PageSize+1, l.mostKeys-len(l.keys)
	if err != nil || page.Pages > mostPages || len(page.Keys) > free {
		l.incomplete = true
	}
	l.pages = min(page.Pages, mostPages)
	l.keys = append(l.keys, page.Keys[:min(len(page.Keys), free)]...)
}

// fetchCertificates asks for the certificate of each listed key that may be new to the registry: an unknown key, a later
// generation, or another dealing of the same generation. It returns the certificates that verify, once for each operator
// that showed one.
func (conns *connections) fetchCertificates(lists []*keyList) []*manifest.Certificate {
	inRegistry := map[tbls.PublicKey]keyapi.Inquiry{}
	for _, c := range conns.Validators() {
		inRegistry[c.PublicKey] = keyapi.Listed(&c.Sharing)
	}
	shown := map[*keyList]*[]*manifest.Certificate{} // a slice for each operator, since the callbacks run in parallel
	askAll(conns, keyapi.Survey, lists, func(l *keyList, ask asker[keyapi.Inquiry, keyapi.Holding]) {
		theirs := new([]*manifest.Certificate)
		shown[l] = theirs
		for _, listed := range l.keys {
			ours, onlyPending := inRegistry[listed.PublicKey], listed.Generations == 0
			if onlyPending || listed.Generations < ours.Generations || listed == ours {
				continue
			}
			ask(l.operator, keyapi.Inquiry{PublicKey: listed.PublicKey}, func(h keyapi.Holding, _ error) {
				if c := h.Newer; c != nil && conns.credible(c) && c.Verify() == nil {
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

// credible reports whether a certificate needs more than a stolen pool key to forge. A resharing also needs the
// guardian, an import needs the whole key, and a new key needs receipts from operators that are in the registry.
func (p *Pool) credible(c *manifest.Certificate) bool {
	return c.Generation > 0 || c.Imported() || p.hasRecords(c)
}

// preferLiveDealings chooses between two dealings of the same import, which are both generation 0. Only the dealing that
// more of its members hold can sign, so that one wins. To replace the registry's dealing, the rival also needs more than
// f holders, so that Byzantine members alone cannot bring it in.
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
