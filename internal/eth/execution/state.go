package execution

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/splitkey/splitkey/internal/eth/anchor"
)

var (
	// ErrStaleState means that a node denies its own answer as of the block that was asked for.
	ErrStaleState = errors.New("it does not confirm its answer, which may be from an old state, as behind a cache or a balancer")
	// ErrUncheckedState means that a node does not run the check of its answer.
	ErrUncheckedState = fmt.Errorf("its answers cannot be checked: its state lacks the deterministic deployment proxy at %v", anchor.Factory)
)

// confirm fails unless the node shows that a view has an answer in a block. An answer from an old state hides each later move.
// A liar cannot be checked.
func (c *Client) confirm(ctx context.Context, view anchor.Call, at Block, answer []byte) error {
	confirmation := anchor.Confirmation{
		Number: at.Number, Time: at.ownTime, Hash: at.Hash, Parent: at.Parent, View: view, AnswerHash: anchor.Keccak(answer),
	}
	binary.BigEndian.PutUint64(confirmation.Salt[:], rand.Uint64())
	result, err := c.callAt(ctx, confirmation.Call(), at)
	if _, refused := errors.AsType[*Refusal](err); refused {
		return fmt.Errorf("%w: %w", err, ErrStaleState)
	}
	if err == nil && !bytes.Equal(result, confirmation.Success()) {
		return c.failed("eth_call", ErrUncheckedState)
	}
	return err
}

func (c *Client) callAt(ctx context.Context, call anchor.Call, at Block) (answer Data, _ error) {
	err := c.call(ctx, &answer, "eth_call", NewMessage(call), map[string]any{"blockHash": at.Hash})
	return answer, err
}
