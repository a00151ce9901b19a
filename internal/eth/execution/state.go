package execution

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// NumberCode is EVM code that returns the number of the block in which it runs, as 32 bytes:
// NUMBER, PUSH1 0, MSTORE, PUSH1 32, PUSH1 0, RETURN.
const NumberCode = "\x43\x60\x00\x52\x60\x20\x60\x00\xf3"

// BlockHashes is the system contract of EIP-2935, which every chain has from Electra on.
// It returns the hash of a recent block by its number, and fails for any block that its state does not follow.
var BlockHashes = duty.Address([]byte("\x00\x00\xf9\x08\x27\xf1\xc5\x3a\x10\xcb\x7a\x02\x33\x5b\x17\x53\x20\x00\x29\x35"))

var (
	// ErrStaleState means that a node runs calls at an earlier block than the one that was asked for.
	ErrStaleState = errors.New("it answers from an old state, as behind a cache")
	// ErrUncheckedState means that a node does not show at which block it runs calls.
	ErrUncheckedState = errors.New("it may answer from an old state: it runs no call without a recipient, " +
		"and its contract of EIP-2935 does not give the block's parent")
)

// checkState fails unless the node shows that it runs a call for a block at no earlier one.
// A contract's answer does not name its block, and an old one hides each later move. A liar cannot be checked.
func (c *Client) checkState(ctx context.Context, at Block) error {
	var answer Data
	err := c.call(ctx, &answer, "eth_call", map[string]any{"to": nil, "data": Data(NumberCode)}, map[string]any{"blockHash": at.Hash})
	if _, refused := errors.AsType[*Refusal](err); err != nil && !refused {
		return err
	}
	if len(answer) != 32 {
		return c.checkParent(ctx, at)
	}
	if number := binary.BigEndian.Uint64(answer[24:]); number < at.Number {
		return c.failed("eth_call", fmt.Errorf("%w: that of block %d, for block %d", ErrStaleState, number, at.Number))
	}
	return nil
}

// checkParent is checkState for a node that wants a recipient. No state before a block's has the hash of its parent.
func (c *Client) checkParent(ctx context.Context, at Block) error {
	if at.Number == 0 {
		return nil
	}
	var answer Data
	question := Message{To: BlockHashes, Data: binary.BigEndian.AppendUint64(make([]byte, 24), at.Number-1)}
	if err := c.call(ctx, &answer, "eth_call", question, map[string]any{"blockHash": at.Hash}); err != nil {
		return fmt.Errorf("%w, so %w", err, ErrUncheckedState)
	}
	if !bytes.Equal(answer, at.Parent[:]) {
		return c.failed("eth_call", ErrUncheckedState)
	}
	return nil
}
