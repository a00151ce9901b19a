package dealer

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
)

// Records returns every operator's signed card, each with room for so many validators.
func (k *Keys) Records(capacity int) (map[cluster.OperatorID]deed.OperatorRecord, error) {
	records := map[cluster.OperatorID]deed.OperatorRecord{}
	for _, o := range k.Cluster.Operators() {
		record := deed.OperatorRecord{ID: o.ID, Name: fmt.Sprint("operator-", o.ID), Network: k.Cluster.Network, Address: o.Address, Capacity: capacity}
		var err error
		if records[o.ID], err = record.Sign(k.Secrets[o.ID].Identity); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// ShareDB returns what one operator's vault holds. Its certificates are signed by nobody, since an operator trusts its vault.
func (k *Keys) ShareDB(id cluster.OperatorID, records map[cluster.OperatorID]deed.OperatorRecord) *ledger.Contents {
	c := ledger.NewContents(k.Secrets[id].Identity, records[id])
	for _, v := range k.Cluster.For(id).Validators() {
		held := ledger.CertifiedShare{Share: k.Secrets[id].Shares[v.GenerationID()]}
		held.Sharing = k.Sharing(v, records)
		for _, member := range v.Operators {
			if member != id {
				c.Peers[member] = records[member]
			}
		}
		c.Validators[v.PublicKey] = ledger.ValidatorShares{Generations: []ledger.CertifiedShare{held}, Index: v.Index, Indexed: true}
	}
	return c
}

// Sharing describes one generation of a validator.
func (k *Keys) Sharing(v *cluster.Validator, records map[cluster.OperatorID]deed.OperatorRecord) deed.Sharing {
	r := deed.Sharing{
		ValidatorParameters: deed.ValidatorParameters{Network: k.Cluster.Network.GenesisValidatorsRoot, FeeRecipient: v.FeeRecipient},
		Ticket:              deed.Digest(v.PublicKey[:]), PublicKey: v.PublicKey, Generation: v.Generation, Shares: v.Shares,
	}
	for _, member := range v.Operators {
		r.Members = append(r.Members, records[member].Member())
	}
	return r
}
