package sender

import (
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/anchor"
)

// Foresee has the next quote cover some calls that are no records, so that a command says its whole cost at once.
func (s *Sender) Foresee(calls ...anchor.Call) { s.foreseen = calls }

// Transact sends calls that are no records, and waits until a block has each. The caller must look after reorgs.
// It quotes them first, unless a quote has covered so many that were foreseen.
func (s *Sender) Transact(ctx context.Context, what string, calls ...anchor.Call) error {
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
	s.Progress("sending the "+what, 0, len(calls))
	if _, err := s.wallet.Land(ctx, calls...); err != nil {
		return fmt.Errorf("cannot send the %s: %w", what, err)
	}
	return nil
}
