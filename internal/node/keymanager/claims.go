package keymanager

import (
	"errors"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// signClaims serves the SignClaim step. Whoever has the signature can write the members' claim, so no other key gets one.
func (pc *poolConnection) signClaims(names []keyapi.SharingName) ([][]byte, []error) {
	c := pc.ShareDB.Contents()
	return keyenv.InParallel(pc.Env, names, func(name keyapi.SharingName) ([]byte, error) {
		validator, _ := c.Of(pc.pool, name.PublicKey)
		held := validator.Find(name.Digest)
		if held == nil || held.Share == nil {
			return nil, sharedb.ErrUnknown
		}
		if !pc.log.Head.Validator(held.ValidatorID).NeedsMembersClaim() {
			return nil, errors.New("only a key that was imported before the migration, and still signs, takes a members' claim")
		}
		partial := held.Share.SignPartial(keyapi.ClaimMessage())
		return partial[:], nil
	})
}
