package sender

import (
	"context"
	"errors"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

// Sweep sends all of the payer's ether to an account, and returns how many wei have a block. It calls confirm once,
// after its quote. It does not wait for finality: after a reorg the ether is with the payer again.
func (s *Sender) Sweep(ctx context.Context, to duty.Address, confirm func(balance *big.Int) error) (sent *big.Int, _ error) {
	sent = new(big.Int)
	payer, err := s.Wallet()
	if err != nil {
		return sent, err
	}
	if to == payer.Address() {
		return sent, errors.New("that is the payer's own account")
	}
	for isConfirmed, plans := false, 1; ; plans++ {
		sweep, err := payer.PlanSweep(ctx, to)
		if err == nil && s.Quoted != nil {
			s.Quoted(Cost{Quote: sweep.Quote, Transactions: 1})
		}
		if err == nil && !isConfirmed {
			if err := confirm(sweep.Balance); err != nil {
				return sent, err
			}
			isConfirmed = true
		}
		if err == nil && len(payer.PassedOver()) > 1 { // nodes want the balance to cover all that waits
			err = payer.CancelPassedOver(ctx)
		}
		if err == nil {
			sweep, err = payer.PlanSweep(ctx, to) // prices move while a person reads
		}
		if err == nil {
			s.Progress("waiting for a block", 0, 1)
			_, err = payer.Sweep(ctx, sweep)
		}
		switch {
		case err == nil:
			if sent.Add(sent, sweep.Wei()); sweep.IsWhole() {
				return sent, nil
			}
		case errors.Is(err, wallet.ErrNothingLeft):
			return sent, nil
		case errors.Is(err, wallet.ErrNonceUsed) && plans < mostSends:
			if err := payer.CatchUpWithHead(ctx); err != nil {
				return sent, err
			}
		default:
			return sent, withRemedy(err)
		}
	}
}
