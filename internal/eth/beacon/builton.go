package beacon

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// BuildsOnPayload reports whether the preferred node's chain, up to a slot, builds on a block's payload.
// The bid in the block's child names the payload that it extends, and a node takes that child only if it has the payload.
func (c *Client) BuildsOnPayload(ctx context.Context, root duty.Root, upTo duty.Slot) (bool, error) {
	asking, cancel := blameless(ctx)
	defer cancel()
	p := Past{client: c, node: c.preferred()}
	block, err := p.node.readHeader(asking, root.String())
	if err != nil || !p.Chain().RulesAt(block.Slot).SeparatePayload {
		return false, err
	}
	child, err := p.node.childOf(asking, block, min(upTo, block.Slot+duty.Slot(2*p.Chain().SlotsPerEpoch)))
	if err != nil {
		return false, err
	}
	own, ownErr := p.Body(asking, block)
	next, nextErr := p.Body(asking, child)
	if err := cmp.Or(ownErr, nextErr); err != nil {
		return false, err
	}
	return next.Bid != nil && next.Bid.Parent == own.Payload, nil
}

func (n *node) childOf(ctx context.Context, block Header, upTo duty.Slot) (Header, error) {
	for slot := block.Slot + 1; slot <= upTo; slot++ {
		child, err := n.readHeader(ctx, fmt.Sprint(slot))
		if refusedWith(err, http.StatusNotFound) {
			continue
		}
		if err != nil || child.Parent == block.Root {
			return child, err
		}
		break
	}
	return Header{}, fmt.Errorf("beacon node %s: its chain has no child of block %v", n.name, block.Root)
}
