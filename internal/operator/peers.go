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

// peerList is whom we link to: the ledger's peers, and for a time those of the ceremonies under way.
type peerList struct {
	mu         sync.Mutex // held until the links have the list
	cards      map[cluster.OperatorID]deed.Card
	seats      map[cluster.OperatorID]int // shared with us
	ceremonies []*[]deed.Card             // the members of each
}

// load takes the peers from a state of the ledger. The caller holds l.mu.
func (l *peerList) load(contents *ledger.Contents) {
	l.cards, l.seats = contents.Peers, contents.SharedSeats()
}

// peers returns the list as the links take it. Those who sit with us no more are passive.
func (o *operator) peers() []mesh.Peer {
	l := &o.peerList
	cards, inCeremony := map[cluster.OperatorID]deed.Card{}, map[cluster.OperatorID]bool{}
	maps.Copy(cards, l.cards)
	for _, ceremony := range slices.Backward(l.ceremonies) { // one that is ending must not shadow a new one
		for _, card := range *ceremony {
			known, listed := cards[card.ID]
			inCeremony[card.ID] = true
			if !listed || known.Identity == card.Identity && known.Edition < card.Edition {
				cards[card.ID] = card
			}
		}
	}
	peers := make([]mesh.Peer, 0, len(cards))
	for id, card := range cards {
		budget := o.budget(l.seats[id])
		if inCeremony[id] {
			budget.FramesPerSecond += ceremonyFrames
			budget.BytesPerSecond += ceremonyFrames * wire.SmallFrame
		}
		peers = append(peers, mesh.Peer{
			ID: mesh.ID(id), Address: card.Address, Identity: card.Identity[:], Budget: budget, Passive: l.seats[id] == 0 && !inCeremony[id],
		})
	}
	return peers
}

// relink tells the links of a change. The caller holds peerList.mu.
func (o *operator) relink() {
	if err := o.links.SetPeers(o.peers()); err != nil {
		o.log.Error("the links keep their former peers", "error", err)
	}
}
