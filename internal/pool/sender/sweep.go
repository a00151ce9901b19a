package sender

import (
	"context"
	"errors"
	"fmt"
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
	for {
		sweep, err := payer.PlanSweep(ctx, to)
		switch {
		case errors.Is(err, wallet.ErrNothingLeft):
			return sent, nil
		case errors.Is(err, wallet.ErrGasPrice):
			return sent, fmt.Errorf("%w: wait, or raise --max-gas-price", err)
		case err != nil:
			return sent, err
		}
		if s.Quoted != nil {
			s.Quoted(Cost{Quote: sweep.Quote, Transactions: 1})
		}
		if sent.Sign() == 0 {
			if err := confirm(sweep.Balance); err != nil {
				return sent, err
			}
			if sweep, err = payer.PlanSweep(ctx, to); err != nil { // prices move while a person reads
				return sent, err
			}
		}
		s.Progress("waiting for a block", 0, 1)
		if _, err := payer.Sweep(ctx, sweep); err != nil {
			return sent, err
		}
		if sent.Add(sent, sweep.Wei()); sweep.IsWhole() {
			return sent, nil
		}
	}
}
