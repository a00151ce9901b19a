package execution

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ErrReorg means that the node changed its chain between two requests. The caller should ask again.
var ErrReorg = errors.New("the node's chain changed meanwhile")

// Block is what we use of an execution block.
type Block struct {
	Number  uint64
	Hash    duty.Root
	Parent  duty.Root
	Time    uint64 // anchor.Clock reads it
	BaseFee uint64 // in wei for each gas

	ownTime uint64    // as Time, which a reader that knows no genesis sets to zero
	state   duty.Root // zero unless the header hashes to Hash, which then vouches for all of these fields
}

// Head returns the node's latest block.
func (c *Client) Head(ctx context.Context) (Block, error) {
	return c.block(ctx, "eth_getBlockByNumber", "latest")
}

// Finalized returns the node's latest finalised block.
func (c *Client) Finalized(ctx context.Context) (Block, error) {
	return c.block(ctx, "eth_getBlockByNumber", "finalized")
}

// BlockAt returns the block with a number, on the node's present chain.
func (c *Client) BlockAt(ctx context.Context, number uint64) (Block, error) {
	b, err := c.block(ctx, "eth_getBlockByNumber", Quantity(number))
	if err == nil && b.Number != number {
		err = c.failed("eth_getBlockByNumber", fmt.Errorf("it gave block %d for block %d", b.Number, number))
	}
	return b, err
}

func (c *Client) parentOf(ctx context.Context, child Block) (Block, error) {
	b, err := c.block(ctx, "eth_getBlockByHash", child.Parent)
	if err == nil && (b.Hash != child.Parent || b.Number+1 != child.Number) {
		err = c.failed("eth_getBlockByHash", fmt.Errorf("it gave another block for the parent of block %d", child.Number))
	}
	return b, err
}

func (c *Client) block(ctx context.Context, method string, which any) (Block, error) {
	var b struct {
		Header
		Named *duty.Root `json:"hash"`
	}
	if err := c.call(ctx, &b, method, which, false); err != nil {
		return Block{}, err
	}
	if b.Number == nil || b.Named == nil || b.Parent == nil || b.Time == nil {
		return Block{}, c.failed(method, errors.New("the block lacks its number, hash, parent or time"))
	}
	if b.Hash() != *b.Named {
		b.State = duty.Root{}
	}
	return Block{uint64(*b.Number), *b.Named, *b.Parent, uint64(*b.Time), uint64(b.BaseFee), uint64(*b.Time), b.State}, nil
}

// Busy reports whether a head is of the start epoch or later, and half of the slots from two epochs before the start
// up to the head have blocks. A fork that finality has left has a third of the stake at most, so it is seldom busy.
// A yes needs the word of the witness that has vouched for the head.
func (c *Client) Busy(ctx context.Context, head Block, by Testimony, clock anchor.Clock, start duty.Epoch) (bool, error) {
	if head.Time == 0 || clock.Epoch(head.Time) < start {
		return false, nil
	}
	first := clock.FirstSlot(max(start, 2) - 2)
	slots := uint64(clock.Slot(head.Time)-first) + 1
	needed := (slots + 1) / 2
	if needed > head.Number+1 {
		return false, nil
	}
	earliest, err := c.BlockAt(ctx, head.Number+1-needed)
	if err != nil {
		return false, err
	}
	// A number names a block of the node's present chain, so the head must still be on that chain.
	again, err := c.BlockAt(ctx, head.Number)
	if err != nil {
		return false, err
	}
	if again.Hash != head.Hash {
		return false, c.failed("eth_getBlockByNumber", ErrReorg)
	}
	if isBusy := earliest.Time >= clock.BlockTime(first); !isBusy {
		return false, nil
	}
	err = c.checkPlace(ctx, earliest, by, clock)
	return err == nil, err
}

// mostWalks bounds Client.walked. A reorg, or a walk that is cut off early, leaves an entry behind.
const mostWalks = 64

// checkDescent returns an error unless parent hashes lead from a block to an ancestor.
// While nothing is finalised that walk grows, so a later call skips what this one has walked, even if this one fails.
func (c *Client) checkDescent(ctx context.Context, from, ancestor Block) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout) // a node can make up parents without end
	defer cancel()
	b := from
	defer func() { c.noteWalk(from, b) }()
	for b.Hash != ancestor.Hash {
		if b.Number <= ancestor.Number {
			return c.failed("eth_getBlockByHash", fmt.Errorf("its head does not descend from block %d: %w", ancestor.Number, ErrReorg))
		}
		if end, known := c.takeWalk(b); known && end.Number >= ancestor.Number {
			b = end
			continue
		}
		parent, err := c.parentOf(ctx, b)
		if err != nil {
			return err
		}
		b = parent
	}
	return nil
}

func (c *Client) takeWalk(from Block) (end Block, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	end, known = c.walked[from.Hash]
	delete(c.walked, from.Hash)
	return end, known
}

func (c *Client) noteWalk(from, end Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.walked == nil || len(c.walked) >= mostWalks {
		c.walked = map[duty.Root]Block{}
	}
	if end.Number < from.Number {
		c.walked[from.Hash] = end
	}
}
