package sender

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// Deploy sends the calls that deploy the contracts which the chain lacks, and again after a reorg, until a final block
// has both. It returns how many the chain lacked at first.
func (s *Sender) Deploy(ctx context.Context) (deployed int, _ error) {
	payer, err := s.Wallet()
	if err != nil {
		return 0, err
	}
	var sighting execution.Block
	for deadline := time.Now().Add(longestStall * s.Log.Head().EpochLength()); ; {
		calls, err := payer.Undeployed(ctx)
		if err != nil {
			return deployed, err
		}
		if len(calls) > 0 {
			deployed, sighting = max(deployed, len(calls)), execution.Block{}
			if err := s.deploy(ctx, calls); err != nil {
				return deployed, err
			}
		}
		if payer.IsDeployedForGood(ctx, &sighting) {
			return deployed, nil
		}
		s.Progress("waiting for finality", 0, 1)
		if time.Now().After(deadline) || !wait.Sleep(ctx, s.Poll()) {
			return deployed, fmt.Errorf("waiting for finality: %w", cmp.Or(ctx.Err(), ErrNoFinality))
		}
	}
}

func (s *Sender) deploy(ctx context.Context, calls []anchor.Call) error {
	if err := s.Quote(ctx, calls...); err != nil {
		return err
	}
	if s.ExportTo != "" {
		return s.Export(ctx, 0, calls...)
	}
	s.Progress("waiting for a block", 0, len(calls))
	_, err := s.wallet.Deploy(ctx)
	return err
}
