package chain

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has a short branch that only a pool's node follows, and that pays otherwise. A scenario's fork is no such
// thing: that branch shares no block with the chain, not even a finalised one.

// Diverge has the node of no operator leave the chain from the next slot on; or come back, which is a reorg.
// Its later blocks then have other roots and half the rewards, and hold no attestation and no sync message.
// End that within the next epoch, or the node will have finalised the branch.
func (c *Client) Diverge(ctx context.Context, diverge bool) error {
	return c.call(ctx, http.MethodPost, "branch", diverge, &struct{}{})
}

func (s *server) setBranch(c *call) error {
	var diverge bool
	if err := json.Unmarshal(c.body, &diverge); err != nil {
		return badRequest(err)
	}
	if s.branchAfter.Store(0); diverge {
		s.branchAfter.Store(uint64(c.view.slot))
	}
	return sendJSON(c, struct{}{})
}

// hasDiverged reports whether a node has a block of that branch in a slot.
func (s *server) hasDiverged(view View, slot duty.Slot) bool {
	after := duty.Slot(s.branchAfter.Load())
	return view.operator == faultlessNode && after != 0 && slot > after
}

// rootAt returns the root by which a node knows a block.
func (s *server) rootAt(view View, b block) duty.Root {
	root := s.world.rootOn(view.branch(), b)
	if s.hasDiverged(view, b.slot) {
		root[0] ^= 1
	}
	return root
}

// namedBlock returns the block that a request names.
func (s *server) namedBlock(c *call) (block, error) {
	id := c.request.PathValue("block")
	for b := c.view.head(); s.hasDiverged(c.view, b.slot); b = s.world.canonicalAt(b.slot - 1) {
		if s.rootAt(c.view, b).String() == id {
			return b, nil
		}
	}
	return c.view.findBlock(id)
}
