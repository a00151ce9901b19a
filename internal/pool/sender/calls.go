package sender

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

// Foresee has the next quote cover some calls that are no records, so that a command says its whole cost at once.
func (s *Sender) Foresee(calls ...anchor.Call) { s.foreseen = calls }

// Transact sends calls that are no records, and waits until a block has each. The caller must look after reorgs.
// It also returns, with calls unsent, if another transaction of the account comes first. That may have done their work.
// It quotes them first, unless a quote has covered so many that were foreseen.
func (s *Sender) Transact(ctx context.Context, what string, calls ...anchor.Call) error {
	if err := s.afterNotices(ctx); err != nil {
		return err
	}
	isCovered := len(calls) <= s.covered
	s.foreseen, s.covered = nil, 0
	if !isCovered {
		if err := s.Quote(ctx, calls...); err != nil {
			return err
		}
	}
	if s.ExportTo != "" {
		return s.Export(ctx, 0, calls...)
	}
	for sent := 0; sent < len(calls); sent += wallet.Window {
		s.Progress("sending the "+what, sent, len(calls))
		_, err := s.wallet.LandAsPlanned(ctx, calls[sent:min(sent+wallet.Window, len(calls))]...)
		if errors.Is(err, wallet.ErrNonceUsed) {
			break
		}
		if err != nil {
			return fmt.Errorf("cannot send the %s: %w", what, err)
		}
	}
	// The caller reads the chain next. If its node still lacks the calls, their repeats get the same nonces.
	if s.readAndCatchUp(ctx) != nil {
		return ctx.Err()
	}
	return nil
}
