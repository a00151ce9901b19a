package dealer

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
)

// Cards returns every operator's signed card, each with room for so many validators.
func (k *Keys) Cards(capacity int) (map[cluster.OperatorID]deed.Card, error) {
	cards := map[cluster.OperatorID]deed.Card{}
	for _, o := range k.Cluster.Operators() {
		card := deed.Card{ID: o.ID, Name: fmt.Sprint("operator-", o.ID), Network: k.Cluster.Network, Address: o.Address, Capacity: capacity}
		var err error
		if cards[o.ID], err = card.Sign(k.Secrets[o.ID].Identity); err != nil {
			return nil, err
		}
	}
	return cards, nil
}

// Ledger returns what one operator's vault holds. Its certificates are signed by nobody, since an operator trusts its vault.
func (k *Keys) Ledger(id cluster.OperatorID, cards map[cluster.OperatorID]deed.Card) *ledger.Contents {
	c := ledger.NewContents(k.Secrets[id].Identity, cards[id])
	for _, v := range k.Cluster.For(id).Validators() {
		seat := ledger.Seat{Share: k.Secrets[id].Shares[v.TermID()]}
		seat.Record = k.Record(v, cards)
		for _, member := range v.Operators {
			if member != id {
				c.Peers[member] = cards[member]
			}
		}
		c.Validators[v.PublicKey] = ledger.Validator{Seats: []ledger.Seat{seat}, Index: v.Index, Indexed: true}
	}
	return c
}

// Record describes one generation of a validator.
func (k *Keys) Record(v *cluster.Validator, cards map[cluster.OperatorID]deed.Card) deed.Record {
	r := deed.Record{
		Terms:  deed.Terms{Network: k.Cluster.Network.GenesisValidatorsRoot, FeeRecipient: v.FeeRecipient},
		Ticket: deed.Digest(v.PublicKey[:]), PublicKey: v.PublicKey, Generation: v.Generation, Shares: v.Shares,
	}
	for _, member := range v.Operators {
		r.Members = append(r.Members, cards[member].Member())
	}
	return r
}
