package sender

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/wallet"
)

// slotsToCancel bounds what a thief of the payer's key can add to the time of an export.
const slotsToCancel = 16

// ErrNoPayer says that the payer's key cannot be read. A pool can do without it.
var ErrNoPayer = errors.New("without the payer's key it is not known whether a transaction of its account still waits")

// SayCancelled returns the words for so many cancelled transactions.
func SayCancelled(count int) string {
	return fmt.Sprintf("Of an earlier command's transactions, %d still waited for a block. That is cancelled, at the payer's cost: "+
		"if you want it, run that command again", count)
}

// CancelPassedOver sees to it that no transaction of an earlier command lands after this one has planned without it.
// It returns how many it has cancelled. That is none while one may carry a notice: a command that has needed no gas, such
// as an exit, must not wait for that, and only warns.
func (s *Sender) CancelPassedOver(ctx context.Context) (cancelled int, _ error) {
	if isWaiting := s.CheckNotices() != nil; isWaiting {
		return 0, nil
	}
	payer, err := s.Wallet()
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNoPayer, err)
	}
	if !payer.HasCaughtUp() {
		if err := s.CatchUp(ctx); err != nil {
			return 0, fmt.Errorf("it is not known whether a transaction of an earlier command still waits: %w", err)
		}
	}
	if cancelled = len(s.wallet.PassedOver()); cancelled == 0 {
		return 0, nil
	}
	s.Progress("cancelling the account's earlier transactions", 0, cancelled)
	switch err := s.wallet.CancelPassedOver(ctx); {
	case errors.Is(err, wallet.ErrNonceUsed):
		return 0, errors.New("a transaction of AN EARLIER COMMAND HAS LANDED meanwhile: see `splitkey pool log`, and run this again")
	case err != nil:
		return 0, fmt.Errorf("a transaction of AN EARLIER COMMAND MAY STILL LAND, since it could not be cancelled: %w", withRemedy(err))
	}
	return cancelled, nil
}

// cancelBeforeExport keeps both wallets from paying for one order. Its failure must stop no export, which is how a pool
// does without its payer.
func (s *Sender) cancelBeforeExport(ctx context.Context) (cancelled int, _ error) {
	if s.wallet == nil || !s.wallet.HasCaughtUp() {
		return 0, nil
	}
	ctx, stop := context.WithTimeout(ctx, slotsToCancel*s.slotLength())
	defer stop()
	return s.CancelPassedOver(ctx)
}
