package beacon

import (
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// From Gloas on, a block is valid once its parent's payload is. Grandine then takes the block's own payload in, and calls
// itself optimistic until that is executed. Nothing that we sign in the block's slot rests on that payload. So a node stays
// in sync until the slot ends if it has named the slot's block as verified, or that block's parent with its payload.

// verifiedBlock is a block that a node has verified, and whose payload it has yet to.
type verifiedBlock struct {
	slot  duty.Slot
	root  duty.Root
	until time.Duration // the slot's end, on the monotonic clock
}

// asVerified returns zero unless a block is the present slot's, and has a payload of its own.
func (f *follower) asVerified(n *node, slot duty.Slot, root duty.Root) verifiedBlock {
	now := f.now()
	if present, _ := f.chain.SlotAt(now); slot != present || !f.chain.RulesAt(slot).SeparatePayload {
		return verifiedBlock{}
	}
	return verifiedBlock{slot, root, n.monotonic() + f.chain.Start(slot+1).Sub(now)}
}

// noteVerified takes a head that a node has announced, and returns it as far as it is verified.
func (f *follower) noteVerified(ctx context.Context, n *node, h head) head {
	if h.Optimistic && h.Block != (duty.Root{}) && f.isOnlyExecuting(ctx, n, h.Slot, h.Block) {
		if h.Optimistic = false; h.payload == payloadFull {
			h.payload = payloadEmpty // the node announces the block again once its payload is valid
		}
	}
	var verified verifiedBlock
	isExecuted := !h.Optimistic && (h.payload == payloadFull || !f.chain.RulesAt(h.Slot).SeparatePayload)
	if !h.Optimistic && !isExecuted {
		verified = f.asVerified(n, h.Slot, h.Block)
	}
	n.update(func(seen *health) {
		if seen.verified = verified; isExecuted {
			seen.executed = h.Block
		}
	})
	return h
}

// isOnlyExecuting reports whether a node that calls its head optimistic can doubt only that block's own payload.
// The head's root may be zero, as a sync status names none.
func (f *follower) isOnlyExecuting(ctx context.Context, n *node, slot duty.Slot, root duty.Root) bool {
	isHead := func(block verifiedBlock) bool {
		return block != verifiedBlock{} && block.slot == slot && (root == duty.Root{} || root == block.root)
	}
	if isHead(n.awaitingPayload()) {
		return true
	}
	if !isHead(f.asVerified(n, slot, root)) {
		return false
	}
	header := f.client.unverifiedHead(ctx, n)
	verified := f.asVerified(n, header.Slot, header.Root)
	if !isHead(verified) || header.Parent == (duty.Root{}) || header.Parent != n.snapshot().executed {
		return false
	}
	n.update(func(seen *health) { seen.verified = verified })
	return true
}

// unverifiedHead returns the header of a node's head, though the node is optimistic, or zero if it gives none at once.
func (c *Client) unverifiedHead(ctx context.Context, n *node) Header {
	ctx, end := c.briefly(ctx)
	defer end()
	body, _, err := n.call(ctx, request{path: headersPath + headID})
	if err != nil || sparsejson.Check(body, sparsejson.Objects) != nil {
		return Header{}
	}
	answer, _, _ := unwrap[headerAnswer](body) // zero if it is malformed
	return answer.header()
}

// awaitingPayload returns the present slot's block if the node may be optimistic only about its payload, or else zero.
func (n *node) awaitingPayload() verifiedBlock {
	if verified := n.snapshot().verified; verified.until != 0 && n.monotonic() < verified.until {
		return verified
	}
	return verifiedBlock{}
}
