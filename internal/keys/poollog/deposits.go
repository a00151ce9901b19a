package poollog

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// maxTopUps is how many different top-ups the log remembers of one validator. A further one displaces the oldest.
const maxTopUps = 16

// TopUp lets a validator's members sign a further deposit.
type TopUp struct {
	ValidatorID manifest.Digest     `codec:"1,ticket"`                 // names the validator in the log
	PublicKey   tbls.PublicKey      `codec:"2,pubkey"`                 // the validator's key
	Credentials deposit.Credentials `codec:"3,withdrawal_credentials"` // for a generated key, with the address of its first deposit
	Gwei        uint64              `codec:"4,gwei"`                   // the amount
}

// allowTopUp holds a generated key to the address of its first deposit. The chain takes the credentials of whichever
// deposit comes first, so a signature on any other address could steal the stake. The type of the credentials may
// differ, since the address can change that on the chain.
//
// The log does not know an imported key's address. Its members sign only once the chain has the key.
func (s *State) allowTopUp(topUp TopUp) error {
	v, err := s.edit(topUp.ValidatorID, topUp.PublicKey)
	if err != nil {
		return err
	}
	if len(v.Generations) == 0 || v.GivenUp || v.HasLeft() {
		return fmt.Errorf("validator %v has no members, so it must get no further deposit", v.PublicKey)
	}
	if !v.Imported() && topUp.Credentials.Address() != v.Credentials.Address() {
		return fmt.Errorf("a further deposit of validator %v must name its withdrawal address, %v",
			v.PublicKey, v.Credentials.Address())
	}
	kept := v.topUps[max(0, len(v.topUps)-maxTopUps+1):]
	allowed := mandate.TopUp{ValidatorID: v.ValidatorID, Key: mandate.BLS(v.PublicKey), Credentials: topUp.Credentials, Gwei: topUp.Gwei}
	v.topUps = append(slices.Clip(kept), allowed)
	return allowed.Deposit().Check()
}
