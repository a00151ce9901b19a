package keymanager

import (
	"errors"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// topUp serves the TopUp step with our partial signatures on further deposits.
func (pc *poolConnection) topUp(requests []keyapi.TopUpRequest) ([][]byte, []error) {
	c := pc.ShareDB.Contents()
	return inParallel(pc.Manager, requests, func(r keyapi.TopUpRequest) ([]byte, error) {
		if !pc.log.AllowsTopUp(r.TopUp) {
			return nil, errors.New("a further deposit takes a mandate of the pool's guardian")
		}
		validator, _ := pc.validator(c, r.PublicKey)
		held := validator.Find(r.Sharing)
		// A thief of the hot key can log our key under another ticket, whose address is another.
		if held == nil || held.Share == nil || held.Ticket != r.Ticket {
			return nil, sharedb.ErrUnknown
		}
		// After a takeover or a fork the log can have this very ticket with another address, so our certificate decides.
		if !held.Imported() && held.Credentials.Address() != r.Credentials.Address() {
			return nil, errors.New("the key was made for another withdrawal address")
		}
		// The first deposit that reaches the chain chooses the address, and we do not know an imported key's.
		if held.Imported() && !validator.Indexed {
			return nil, errors.New("our node does not know this imported key, so this could be its first deposit")
		}
		return signPartial(held.Share, r.Deposit().SigningRoot(pc.self.Network.GenesisForkVersion)), nil
	})
}
