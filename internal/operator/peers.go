package operator

import (
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/mesh"
	"github.com/splitkey/splitkey/internal/wire"
)

// ceremonyFrames is how many more small frames a second a peer may send while a ceremony runs.
const ceremonyFrames = 64

// company is whom we link to: the ledger's peers, and for a time those of the ceremonies under way.
type company struct {
	mu       sync.Mutex // held until the links have the list
	cards    map[cluster.OperatorID]deed.Card
	seats    map[cluster.OperatorID]int // shared with us
	meetings []*[]deed.Card
}

// keep takes the peers from a state of the ledger. The caller holds company.mu.
func (c *company) keep(contents *ledger.Contents) {
	c.cards, c.seats = contents.Peers, contents.SharedSeats()
}

// peers lists the company for the links. Those who sit with us no more are passive.
func (o *operator) peers() []mesh.Peer {
	c := &o.company
	cards, met := map[cluster.OperatorID]deed.Card{}, map[cluster.OperatorID]bool{}
	maps.Copy(cards, c.cards)
	for _, meeting := range slices.Backward(c.meetings) { // one that is ending must not shadow a new one
		for _, card := range *meeting {
			known, listed := cards[card.ID]
			if met[card.ID] = true; !listed || known.Identity == card.Identity && known.Edition < card.Edition {
				cards[card.ID] = card
			}
		}
	}
	peers := make([]mesh.Peer, 0, len(cards))
	for id, card := range cards {
		budget := o.budget(c.seats[id])
		if met[id] {
			budget.FramesPerSecond += ceremonyFrames
			budget.BytesPerSecond += ceremonyFrames * wire.SmallFrame
		}
		peers = append(peers, mesh.Peer{
			ID: mesh.ID(id), Address: card.Address, Identity: card.Identity[:], Budget: budget, Passive: c.seats[id] == 0 && !met[id],
		})
	}
	return peers
}

// relink tells the links of a change. The caller holds company.mu.
func (o *operator) relink() {
	if err := o.links.SetPeers(o.peers()); err != nil {
		o.log.Error("the links keep their former peers", "error", err)
	}
}

// Meet implements desk.Host.
func (o *operator) Meet(cards []deed.Card) (leave func()) {
	c := &o.company
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meetings = append(c.meetings, &cards)
	o.relink()
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.keep(o.ledger.Contents()) // a peer that the ceremony has just seated must not lose its link meanwhile
		c.meetings = slices.DeleteFunc(c.meetings, func(m *[]deed.Card) bool { return m == &cards })
		o.relink()
	}
}
