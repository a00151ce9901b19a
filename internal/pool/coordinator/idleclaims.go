package coordinator

import (
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/claims"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// claimWitnesses returns the beacon nodes against which claims are proved. A test network has none before its genesis.
func (c *command) claimWitnesses(ctx context.Context) ([]beacon.Witness, error) {
	if genesis := c.folder.Genesis(); genesis == 0 {
		return nil, nil
	} else if _, isPublic := c.Definition().Network.Known(); !isPublic && time.Now().Unix() < int64(genesis) {
		return nil, nil
	}
	if _, err := c.Chain(ctx); err != nil {
		return nil, err
	}
	return c.Beacon.Witnesses(), nil
}

// openClaims reads the claims of some whole keys, and notes their addresses for the status.
func (c *command) openClaims(secrets []*tbls.SecretKey) (*claims.Book, []*claims.Key, error) {
	book, keys, err := claims.Open(c.ctx, c.sender, c.claimWitnesses, secrets)
	if err != nil {
		return nil, nil, err
	}
	var addresses []folder.ClaimAddress
	for _, k := range keys {
		addresses = append(addresses, folder.ClaimAddress{PublicKey: k.Public, Address: k.Address()})
	}
	return book, keys, c.folder.NoteOpenClaims(addresses, func(key tbls.PublicKey) bool {
		validatorID := manifest.ImportID(key)
		v := c.State().Validator(validatorID)
		return c.FinalState().Validator(validatorID).Newest() != nil && !v.Stopping() && !v.Stopped()
	})
}

// idleClaims returns the keys whose claims this pool holds, although it has stopped them, or has no shares of them.
// It knows only of the imports and stops that have used this store.
func (c *command) idleClaims() (idle []tbls.PublicKey, _ error) {
	noted, err := c.folder.OpenClaims()
	noted = filter(noted, func(n folder.ClaimAddress) bool {
		v := c.State().Validator(manifest.ImportID(n.PublicKey))
		return v != nil && v.Stopped() || v.Newest() == nil
	})
	if err != nil || len(noted) == 0 {
		return nil, err
	}
	var addresses []duty.Address
	for _, n := range noted {
		addresses = append(addresses, n.Address)
	}
	head, err := c.Execution.Head(c.ctx)
	if err != nil {
		return nil, err
	}
	read, err := c.Execution.Claims(c.ctx, addresses, head)
	for i, claim := range read {
		if claim.Holder == claims.HolderOf(c.State().Lane.ID) {
			idle = append(idle, noted[i].PublicKey)
		}
	}
	return idle, err
}
