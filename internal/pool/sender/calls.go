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
// To the caller, a change to a fallback node looks like one.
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
	for sent := 0; sent < len(calls); sent += window {
		s.Progress("sending the "+what, sent, len(calls))
		err := s.landCalls(ctx, calls[sent:min(sent+window, len(calls))])
		if errors.Is(err, errLeftNode) || err != nil && s.findsFallback(ctx) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("cannot send the %s: %w", what, err)
		}
	}
	return nil
}

var errLeftNode = errors.New("we have gone to a fallback execution node")

// landCalls looks for a fallback node after each epoch with no block, since a node that is stuck fails no request.
func (s *Sender) landCalls(ctx context.Context, calls []anchor.Call) error {
	var waiting []*wallet.Pending
	for _, call := range calls {
		pending, err := s.wallet.Send(ctx, call)
		if err != nil {
			return err
		}
		waiting = append(waiting, pending)
	}
	for len(waiting) > 0 {
		switch hasLanded, err := s.awaitAnEpoch(ctx, waiting[0]); {
		case err != nil:
			return err
		case hasLanded:
			waiting = waiting[1:]
		case s.findsFallback(ctx):
			return errLeftNode
		}
	}
	return nil
}
