package logcopy

import "github.com/splitkey/splitkey/internal/eth/execution"

// HeadBlock returns the block up to which the lane was last read.
func (c *Copy) HeadBlock() execution.Block { return c.headBlock }
