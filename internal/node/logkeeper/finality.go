package logkeeper

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// This file tells an execution node whose finalised block stands still from a chain that does not finalise.

var errStaleFinal = errors.New("its finalised block stands still")

// CheckFinality fails if an execution node's finalised block reaches well short of a beacon node's checkpoint.
func CheckFinality(node *execution.Client, reach, checkpoint duty.Epoch) error {
	if checkpoint <= reach+anchor.MostFinalityLag-leastFinalityLag {
		return nil
	}
	return fmt.Errorf("execution node %s: %w in epoch %d, and the beacon node has finalised epoch %d",
		node.Name(), errStaleFinal, reach, checkpoint)
}

// checkpoint is what Config.Finalized has said in one epoch.
type checkpoint struct{ epoch, heardIn duty.Epoch }

// judgeFinal reports whether another node may have a later finalised block. The error says that the chain has one.
// While the beacon node agrees that nothing finalises, a fallback gets no say, since a false final block is kept for good.
func (p *pool) judgeFinal(
	ctx context.Context, clock anchor.Clock, node *execution.Client, head, final execution.Block,
) (mayLag bool, _ error) {
	now, reach := clock.Epoch(head.Time), clock.Reach(final.Time)
	if now <= reach+anchor.MostFinalityLag {
		return false, nil
	}
	if p.checkpoint.heardIn != now && p.keeper.Finalized != nil {
		ctx, cancel := context.WithTimeout(ctx, p.patience())
		defer cancel()
		if epoch, err := p.keeper.Finalized(ctx); err == nil {
			p.checkpoint = checkpoint{epoch, now}
		}
	}
	if p.checkpoint.heardIn != now {
		return true, nil
	}
	err := CheckFinality(node, reach, p.checkpoint.epoch)
	return err != nil, err
}
