package poollog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file says which deposits the members may sign.

const (
	maxWithdrawalAddresses = 4096
	// maxTopUps is how many different top-ups the log remembers of one validator. A further one displaces the oldest.
	maxTopUps = 16
)

// TopUp lets a validator's members sign a further deposit.
type TopUp struct {
	Ticket      manifest.Digest     `codec:"1,ticket"`
	PublicKey   tbls.PublicKey      `codec:"2,pubkey"`
	Credentials deposit.Credentials `codec:"3,withdrawal_credentials"`
	Gwei        uint64              `codec:"4,gwei"`
}

// Deposit returns what the members sign.
func (t TopUp) Deposit() deposit.Message {
	return deposit.Message{PublicKey: t.PublicKey, Credentials: t.Credentials, Gwei: t.Gwei}
}

// WithdrawalAddresses returns the addresses that new validators may pay out to. The first is the definition's.
func (s *State) WithdrawalAddresses() []duty.Address {
	return append([]duty.Address{s.Definition.Withdrawal}, s.addedAddresses...)
}

// addWithdrawalAddress changes nothing for an address that the pool has. Two mandates for it may have waited at once.
func (s *State) addWithdrawalAddress(address duty.Address) error {
	switch {
	case address == duty.Address{}:
		return errors.New("the withdrawal address is zero, which would burn the stake")
	case slices.Contains(s.WithdrawalAddresses(), address):
		return nil
	case len(s.addedAddresses) >= maxWithdrawalAddresses:
		return fmt.Errorf("a pool can add at most %d withdrawal addresses", maxWithdrawalAddresses)
	}
	s.addedAddresses = append(slices.Clip(s.addedAddresses), address)
	return nil
}

// checkDeposit returns why no new validator can have this deposit.
func (s *State) checkDeposit(credentials deposit.Credentials, gwei uint64) error {
	if !slices.Contains(s.WithdrawalAddresses(), credentials.Address()) {
		return fmt.Errorf("the withdrawal credentials %v do not lead to the address in the pool's definition, "+
			"or to one that `splitkey pool withdrawal-address` has added since", credentials)
	}
	return deposit.Message{Credentials: credentials, Gwei: gwei}.Check()
}

// allowTopUp holds a generated key to the address of its first deposit. The chain takes the credentials of whichever
// deposit comes first, so a signature on any other address could steal the stake. The type of the credentials may
// differ, since the address can change that on the chain.
//
// The log does not know an imported key's address. Its members sign only once the chain has the key.
func (s *State) allowTopUp(topUp TopUp) error {
	v, err := s.edit(topUp.Ticket, topUp.PublicKey)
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
	v.topUps = append(slices.Clip(kept), topUp)
	return topUp.Deposit().Check()
}

// AllowsTopUp reports whether the guardian has ordered this top-up, of a validator that still has its seats.
func (s *State) AllowsTopUp(topUp TopUp) bool {
	v := s.Validators[topUp.Ticket]
	return v != nil && !v.GivenUp && !v.HasLeft() && slices.Contains(v.topUps, topUp)
}
