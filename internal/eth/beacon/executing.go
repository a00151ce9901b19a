package beacon

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// From Gloas on, a block is valid once its parent's payload is. Grandine then takes the block's own payload in, and calls
// itself optimistic until that is executed. Nothing that we sign in the block's slot rests on that payload. So a node that
// has named the slot's block as verified stays in sync until the slot ends, or it names another head.

// verifiedBlock is a block that a node has verified, and whose payload it has yet to.
type verifiedBlock struct {
	slot  duty.Slot
	root  duty.Root
	until time.Duration // the slot's end, on the monotonic clock
}

// noteVerified takes a head that a node has announced, and reports whether that only says that a payload is being executed.
func (f *follower) noteVerified(n *node, h head) (isExecuting bool) {
	if h.Optimistic && h.Block != (duty.Root{}) && n.awaitingPayload().root == h.Block {
		return true
	}
	var verified verifiedBlock
	now := f.now()
	if present, _ := f.chain.SlotAt(now); !h.Optimistic && h.payload != payloadFull && h.Slot == present && f.chain.RulesAt(present).SeparatePayload {
		verified = verifiedBlock{h.Slot, h.Block, n.monotonic() + f.chain.Start(present+1).Sub(now)}
	}
	n.update(func(seen *health) { seen.verified = verified })
	return false
}

// awaitingPayload returns the present slot's block if the node may be optimistic only about its payload, or else zero.
func (n *node) awaitingPayload() verifiedBlock {
	if verified := n.snapshot().verified; verified.until != 0 && n.monotonic() < verified.until {
		return verified
	}
	return verifiedBlock{}
}
