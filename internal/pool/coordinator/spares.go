package coordinator

import (
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

// sync brings our copy of the log up to date. If the execution node fails, or its head or its final block is behind, it goes
// to a spare, and stays there.
func (c *command) sync(ctx context.Context) error {
	first, err := c.Execution, c.syncOnce(ctx)
	for _, spare := range c.Executions {
		if spare != first && c.isBetter(ctx, spare) {
			c.Execution = spare
			err = c.syncOnce(ctx)
		}
	}
	c.sender.Use(c.Execution)
	return err
}

// isBetter reports whether a spare shows what the last reading has lacked.
func (c *command) isBetter(ctx context.Context, spare *execution.Client) bool {
	isCurrent := c.log.CheckCurrent() == nil
	if isCurrent && c.Finalises() || c.folder.Store.Failed() || c.checkAtPresent(ctx, spare) != nil {
		return false
	}
	if !isCurrent {
		return true
	}
	final, err := spare.Finalized(ctx)
	return err == nil && c.log.IsAfterFinal(final)
}

// findNode is the choice of a node for a command that reads no log.
func (p *Pool) findNode(ctx context.Context) error {
	if p.Execution == nil {
		return logcopy.ErrNoNode
	}
	failure := p.checkAtPresent(ctx, p.Execution)
	for _, spare := range p.Executions {
		if failure != nil && spare != p.Execution && p.checkAtPresent(ctx, spare) == nil {
			p.Execution, failure = spare, nil
		}
	}
	return failure
}

// checkAtPresent keeps us from a spare that is behind. Its head would look like a reorg that has dropped our records.
func (p *Pool) checkAtPresent(ctx context.Context, node *execution.Client) error {
	ctx, cancel := context.WithTimeout(ctx, max(p.Timeout, calls.DefaultTimeout))
	defer cancel()
	head, err := node.Head(ctx)
	if err == nil && !p.log.IsRecent(head) {
		return fmt.Errorf("%w: execution node %s has no block of this epoch or the last: let it catch up, or name another with --execution",
			logcopy.ErrMayBeBehind, node.Name())
	}
	return err
}
