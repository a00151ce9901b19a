package poolstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file says which deposits the members may sign.

const (
	maxWithdrawalAddresses = 4096
	// maxTopUps is how many different top-ups the log remembers of one validator. A further one displaces the oldest.
	maxTopUps = 16
)

// WithdrawalAddresses returns the addresses that new validators may pay out to. The first is the definition's.
func (s *State) WithdrawalAddresses() []duty.Address {
	return append([]duty.Address{s.Definition.Withdrawal}, s.AddedAddresses...)
}

// WithAddress returns the terms with a further withdrawal address. It changes nothing for an address that the pool has,
// since two mandates for it may have waited at once.
func (t Terms) WithAddress(definition *manifest.PoolDefinition, address duty.Address) (Terms, error) {
	switch {
	case address == duty.Address{}:
		return t, errors.New("the withdrawal address is zero, which would burn the stake")
	case address == definition.Withdrawal || slices.Contains(t.AddedAddresses, address):
		return t, nil
	case len(t.AddedAddresses) >= maxWithdrawalAddresses:
		return t, fmt.Errorf("a pool can add at most %d withdrawal addresses", maxWithdrawalAddresses)
	}
	t.AddedAddresses = append(slices.Clip(t.AddedAddresses), address)
	return t, nil
}

// CheckDeposit returns why no new validator can have this deposit.
func (t *Terms) CheckDeposit(definition *manifest.PoolDefinition, credentials deposit.Credentials, gwei uint64) error {
	if address := credentials.Address(); address != definition.Withdrawal && !slices.Contains(t.AddedAddresses, address) {
		return fmt.Errorf("the withdrawal credentials %v do not lead to the address in the pool's definition, "+
			"or to one that `splitkey pool withdrawal-address` has added since", credentials)
	}
	return deposit.Message{Credentials: credentials, Gwei: gwei}.Check()
}

// CheckFirstDeposit returns why a validator must get no first deposit. The pool, the members and `splitkey verify` ask it.
func (v *Validator) CheckFirstDeposit() error {
	switch {
	case v.Imported():
		return errors.New("an imported key takes no first deposit")
	case v.GivenUp:
		return errors.New("the pool has given it up")
	case v.Halted:
		return ErrHalted
	}
	return nil
}

// allowTopUp holds a generated key to the address of its first deposit. The chain takes the credentials of whichever
// deposit comes first, so a signature on any other address could steal the stake. The type of the credentials may
// differ, since the address can change that on the chain.
//
// The log does not know an imported key's address. Its members sign only once the chain has the key.
func (s *State) allowTopUp(topUp mandate.TopUp) error {
	v, err := s.editNamed(topUp.ValidatorID, topUp.Key)
	if err != nil {
		return err
	}
	if !v.HasSeats() {
		return fmt.Errorf("validator %v has no members, so it must get no further deposit", v.PublicKey)
	}
	if !v.Imported() && topUp.Credentials.Address() != v.Credentials.Address() {
		return fmt.Errorf("a further deposit of validator %v must name its withdrawal address, %v",
			v.PublicKey, v.Credentials.Address())
	}
	kept := v.TopUps[max(0, len(v.TopUps)-maxTopUps+1):]
	v.TopUps = append(slices.Clip(kept), topUp)
	return topUp.Deposit().Check()
}

// AllowsTopUp reports whether the guardian has ordered this top-up, of a validator that still has its seats.
func (s *State) AllowsTopUp(topUp mandate.TopUp) bool {
	v := s.Validator(topUp.ValidatorID)
	return v != nil && v.HasSeats() && slices.Contains(v.TopUps, topUp)
}
