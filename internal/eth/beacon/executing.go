package beacon

import (
	"context"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// From Gloas on, a block is valid once its parent's payload is. Grandine then takes the block's own payload in, and calls
// itself optimistic until that is executed. Nothing that we sign in the block's slot rests on that payload. So a node that
// has named the slot's block as verified stays in sync until the slot ends, or it names another head.
// A node that has verified the parent's payload has as good as said so.

// verifiedBlock is a block that a node has verified, and whose payload it has yet to.
type verifiedBlock struct {
	slot  duty.Slot
	root  duty.Root
	until time.Duration // the slot's end, on the monotonic clock
}

// noteVerified takes a head that a node has announced. It returns the head as far as that is verified, and whether it is news.
func (f *follower) noteVerified(ctx context.Context, n *node, h head) (_ head, isNews bool) {
	if h.Optimistic && h.Block != (duty.Root{}) && n.awaitingPayload().root == h.Block {
		return h, false // the node announces the block again once its payload is valid
	}
	now := f.now()
	present, _ := f.chain.SlotAt(now)
	isPresent, ends := h.Slot == present && f.chain.RulesAt(present).SeparatePayload, n.monotonic()+f.chain.Start(present+1).Sub(now)
	if isPresent && h.Optimistic && h.payload == payloadFull && f.client.extendsExecuted(ctx, n, h.Block) {
		h.Optimistic, h.payload = false, payloadEmpty // the payload came with its block
	}
	n.update(func(seen *health) {
		seen.verified = verifiedBlock{}
		switch {
		case h.Optimistic:
		case h.payload == payloadFull || !f.chain.RulesAt(h.Slot).SeparatePayload:
			seen.executed = h.Block
		case isPresent:
			seen.verified = verifiedBlock{h.Slot, h.Block, ends}
		}
	})
	return h, true
}

// extendsExecuted reports whether a block's parent is the last one that a node has verified together with its payload.
func (c *Client) extendsExecuted(ctx context.Context, n *node, block duty.Root) bool {
	ctx, end := c.briefly(ctx)
	defer end()
	body, _, err := n.call(ctx, request{path: fmt.Sprint("/eth/v1/beacon/headers/", block)})
	if err != nil || sparsejson.Check(body, sparsejson.Objects) != nil {
		return false
	}
	answer, _, err := unwrap[struct {
		Root   duty.Root
		Header struct {
			Message struct {
				Parent duty.Root `json:"parent_root"`
			}
		}
	}](body)
	parent := answer.Header.Message.Parent
	return err == nil && answer.Root == block && parent != duty.Root{} && parent == n.snapshot().executed
}

// awaitingPayload returns the present slot's block if the node may be optimistic only about its payload, or else zero.
func (n *node) awaitingPayload() verifiedBlock {
	if verified := n.snapshot().verified; verified.until != 0 && n.monotonic() < verified.until {
		return verified
	}
	return verifiedBlock{}
}
