package execution

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
)

// NumberCode is EVM code that returns the number of the block in which it runs, as 32 bytes:
// NUMBER, PUSH1 0, MSTORE, PUSH1 32, PUSH1 0, RETURN.
const NumberCode = "\x43\x60\x00\x52\x60\x20\x60\x00\xf3"

// ErrStaleState means that a node runs calls at an earlier block than the one that was asked for.
var ErrStaleState = errors.New("it answers from an old state, as behind a cache")

// checkState fails if the node runs a call for a block at an earlier one. A contract's answer does not name its block,
// and an old one hides each later move. A node that runs no code without a recipient cannot be checked, nor can a liar.
func (c *Client) checkState(ctx context.Context, at Block) error {
	var answer Data
	err := c.call(ctx, &answer, "eth_call", map[string]any{"to": nil, "data": Data(NumberCode)}, map[string]any{"blockHash": at.Hash})
	if _, refused := errors.AsType[*Refusal](err); err != nil && !refused {
		return err
	}
	if len(answer) != 32 {
		return nil
	}
	if number := binary.BigEndian.Uint64(answer[24:]); number < at.Number {
		return c.failed("eth_call", fmt.Errorf("%w: that of block %d, for block %d", ErrStaleState, number, at.Number))
	}
	return nil
}
