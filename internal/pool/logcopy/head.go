package logcopy

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// HeadBlock returns the block up to which the lane was last read.
func (c *Copy) HeadBlock() execution.Block { return c.headBlock }

// CheckCurrent is CheckHead, and also fails if the node could not show the final block. A young chain has none.
func (c *Copy) CheckCurrent() error {
	if err := c.CheckHead(); err != nil || c.noFinal == nil || c.final.EpochAt(c.readAt) <= anchor.MostFinalityLag {
		return err
	}
	return fmt.Errorf("%w: cannot read which records are final: %w", ErrMayBeBehind, c.noFinal)
}

// Finalises reports whether the final block was recent at the last reading, as operators want it to be before they deal.
func (c *Copy) Finalises() bool {
	return c.FinalEpoch()+anchor.MostFinalityLag >= c.final.EpochAt(c.readAt)
}

// IsAfterFinal reports whether a block is later than the last one that was read as final.
func (c *Copy) IsAfterFinal(b execution.Block) bool { return b.Time > c.finalBlock.Time }
