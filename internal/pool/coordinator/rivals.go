package coordinator

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// generationName names one generation of one of the pool's validators.
type generationName struct {
	ticket     manifest.Digest
	generation uint32
}

func (o droppedOutcome) generationName() generationName {
	return generationName{o.Ticket, o.Generation}
}

// leaveOutBeatenLists is for dropped branches that give one generation to two lists of members. The log takes only one
// list, and the former members can have handed over to only one. So it leaves out each outcome whose list a certificate
// contradicts.
func (p *Pool) leaveOutBeatenLists(ctx context.Context, entries []droppedEntry) {
	var all []droppedOutcome
	for _, entry := range entries {
		all = append(all, entry.outcomes...)
	}
	lists := map[generationName][]cluster.OperatorID{}
	contested := map[manifest.Digest]bool{}
	for _, o := range all {
		other, seen := lists[o.generationName()]
		if seen && !slices.Equal(other, o.move.Members) {
			contested[o.Ticket] = true
		}
		lists[o.generationName()] = o.move.Members
	}
	certified := p.certifiedLists(ctx, filter(all, func(o droppedOutcome) bool { return contested[o.Ticket] }))
	for i := range entries {
		entries[i].outcomes = filter(entries[i].outcomes, func(o droppedOutcome) bool {
			members, known := certified[o.generationName()]
			return !known || slices.Equal(members, o.move.Members)
		})
	}
}

// certifiedLists asks the members of some dropped sharings for their certificates. It returns the lists of members and
// of former members that those name.
func (p *Pool) certifiedLists(ctx context.Context, outcomes []droppedOutcome) map[generationName][]cluster.OperatorID {
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	var asked []*wanted
	for _, o := range outcomes {
		name := keyapi.SharingName{PublicKey: o.PublicKey, Digest: o.Sharing}
		asked = append(asked, &wanted{name: name, claimed: filter(o.move.Members, p.State().Serving)})
	}
	askAll(conns, keyapi.Show, asked, func(w *wanted, ask asker[keyapi.SharingName, keyapi.Shown]) {
		for _, id := range w.claimed {
			ask(id, w.name, func(shown keyapi.Shown, _ error) {
				c := shown.Certificate
				if c != nil && c.Digest() == w.name.Digest && c.Verify() == nil && c.MissingFirstReceipts() == 0 {
					w.found = c
				}
			})
		}
	})
	state := p.State()
	lists := map[generationName][]cluster.OperatorID{}
	for i, o := range outcomes {
		c := asked[i].found
		// A thief of the hot key can log the digest of a sharing whose members it has made up.
		if c == nil || c.Ticket != o.Ticket || c.Generation != o.Generation || !state.Lists(c.Members, o.move.Members) {
			continue
		}
		lists[o.generationName()] = o.move.Members
		if c.Generation > 0 {
			lists[generationName{o.Ticket, o.Generation - 1}] = c.Former.IDs()
		}
	}
	return lists
}
