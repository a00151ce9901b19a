package coordinator

import (
	"context"

	"github.com/splitkey/splitkey/internal/eth/execution"
)

// sync brings our copy of the log up to date. If the execution node fails or is behind, it goes to a spare, and stays there.
func (c *command) sync(ctx context.Context) error {
	first, err := c.Execution, c.syncOnce(ctx)
	for _, spare := range c.Executions {
		if c.CheckCurrent() == nil || c.folder.Store.Failed() {
			break
		}
		if spare != first && c.isAtPresent(ctx, spare) {
			c.Execution = spare
			c.sender.Use(spare)
			err = c.syncOnce(ctx)
		}
	}
	return err
}

// isAtPresent keeps us from a spare that is behind. Its head would look like a reorg that has dropped our records.
func (c *command) isAtPresent(ctx context.Context, node *execution.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	head, err := node.Head(ctx)
	return err == nil && c.log.IsRecent(head)
}
