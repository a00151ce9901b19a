package income

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file works out a slashing's two penalties, for which the Beacon API has no endpoint.

const gweiPerEther = 1e9

// errUnexplained leaves a gap in the accounts, as a pruned state does: asking again would not help.
var errUnexplained = errors.New("the change of its balance does not show its correlation penalty")

// readSlashings takes the accounts as of the epoch's last slot.
func (s *source) readSlashings(ctx context.Context, income *Epoch, accounts []beacon.Account) error {
	epoch := income.Epoch
	slashed := map[duty.ValidatorIndex]*beacon.Account{}
	var indices, halfway []duty.ValidatorIndex
	for i := range accounts {
		if a := &accounts[i]; a.Validator.Slashed && epoch < a.Validator.Withdrawable {
			slashed[a.Index], indices = a, append(indices, a.Index)
		}
	}
	if indices == nil {
		return nil
	}
	terms, err := s.past.SlashingTerms(ctx)
	if err != nil {
		return err
	}
	before, err := s.accountsOfAll(ctx, max(s.chain.FirstSlot(epoch), 1)-1, indices)
	if err != nil {
		return err
	}
	for i := range before {
		v := income.find(before[i].Index)
		if !before[i].Validator.Slashed {
			v.SlashingGwei -= int64(v.EffectiveGwei / terms.Quotient)
		}
		if epoch+terms.Epochs/2 == slashed[v.Index].Validator.Withdrawable {
			halfway = append(halfway, v.Index)
		}
	}
	if halfway == nil {
		return nil
	}
	return s.readCorrelation(ctx, income, halfway, slashed)
}

// readCorrelation takes the penalty from the balances on both sides of the epoch's end, less all else that moved them.
// Its formula needs the sum of all recent slashings, which only a download of the whole state would give.
func (s *source) readCorrelation(
	ctx context.Context, income *Epoch, indices []duty.ValidatorIndex, before map[duty.ValidatorIndex]*beacon.Account,
) error {
	next := s.chain.FirstSlot(income.Epoch + 1)
	if s.head <= next {
		return ErrUnsettled // only a later block tells whether that slot has one
	}
	after, err := s.accountsOfAll(ctx, next, indices)
	if err != nil {
		return err
	}
	// The same step fines the attestations of the epoch before, and the next slot's block pays the sync committee.
	others := blankDraft(income.Epoch-1, indices)
	if err := s.readAttestations(ctx, others); err != nil {
		return err
	}
	span, err := s.past.Blocks(ctx, next, next+1)
	if err != nil {
		return err
	}
	others.Income.Epoch = income.Epoch + 1
	if err := s.readSync(ctx, &others.Income, span.Blocks, after); err != nil {
		return err
	}
	for i, index := range indices {
		v := income.find(index)
		change := int64(after[i].Gwei) - int64(before[index].Gwei) - others.Income.Validators[i].ConsensusGwei()
		// The penalty is the same for each whole ether of the effective balance.
		if change > 0 || change%int64(max(v.EffectiveGwei/gweiPerEther, 1)) != 0 && after[i].Gwei > 0 {
			return fmt.Errorf("validator %d: %w", index, errUnexplained)
		}
		v.SlashingGwei += change
	}
	return nil
}

// accountsOfAll returns an account for each index, in their order.
func (s *source) accountsOfAll(ctx context.Context, slot duty.Slot, indices []duty.ValidatorIndex) ([]beacon.Account, error) {
	accounts, err := s.past.Accounts(ctx, slot, indices)
	if err == nil && len(accounts) != len(indices) {
		err = fmt.Errorf("a beacon node's state of slot %d lacks a slashed validator", slot)
	}
	return accounts, err
}
