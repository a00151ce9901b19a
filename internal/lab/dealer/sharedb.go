package dealer

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Records returns every operator's signed operator record, each with the given capacity.
func (k *Keys) Records(capacity int) (map[cluster.OperatorID]manifest.OperatorRecord, error) {
	records := map[cluster.OperatorID]manifest.OperatorRecord{}
	for _, o := range k.Cluster.Operators() {
		record := manifest.OperatorRecord{ID: o.ID, Name: fmt.Sprint("operator-", o.ID), Network: k.Cluster.Network, Address: o.Address, Capacity: capacity}
		var err error
		if records[o.ID], err = record.OfThisBuild().Sign(k.Secrets[o.ID].Identity); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// ShareDB returns what one operator's vault holds. Its certificates are signed by nobody, since an operator trusts its vault.
func (k *Keys) ShareDB(id cluster.OperatorID, records map[cluster.OperatorID]manifest.OperatorRecord) *sharedb.Contents {
	c := sharedb.NewContents(k.Secrets[id].Identity, records[id])
	for _, v := range k.Cluster.For(id).Validators() {
		held := sharedb.CertifiedShare{Share: k.Secrets[id].Shares[v.GenerationID()], Doppelganger: sharedb.Passed, FirmPass: true}
		held.Sharing = k.Sharing(v, records)
		for _, member := range v.Operators {
			if member != id {
				c.Peers[member] = records[member]
			}
		}
		c.Validators.Set(v.PublicKey, sharedb.ValidatorShares{
			Generations: []sharedb.CertifiedShare{held}, Index: v.Index, Indexed: true,
			Policies: v.Policies,
		})
	}
	return c
}

// Sharing describes one generation of a validator.
func (k *Keys) Sharing(v *cluster.Validator, records map[cluster.OperatorID]manifest.OperatorRecord) manifest.Sharing {
	r := manifest.Sharing{
		ValidatorParameters: manifest.ValidatorParameters{Network: k.Cluster.Network.GenesisValidatorsRoot, Pool: k.Pool},
		ValidatorID:         manifest.Digest(v.PublicKey[:]), PublicKey: v.PublicKey, Generation: v.Generation, Shares: v.Shares,
	}
	for _, member := range v.Operators {
		r.Members = append(r.Members, records[member].Member())
	}
	return r
}
