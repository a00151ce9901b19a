package chain

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// rootHistory is how many slots back a node finds a block by its root. It is SLOTS_PER_HISTORICAL_ROOT.
const rootHistory = 8192

var errNoBlock = &apiError{Code: http.StatusNotFound, Message: "the node has no such block"}

// findBlock reads the Beacon API's block_id: "head", "genesis", "finalized", a slot or a root.
func (v View) findBlock(id string) (block, error) {
	w := v.world
	switch id {
	case "head":
		return v.head(), nil
	case "genesis":
		return w.blockOf(0), nil
	case "finalized":
		return v.ancestor(w.firstSlotOf(v.finalized())), nil
	}
	if slot, err := strconv.ParseUint(id, 10, 64); err == nil {
		return v.blockInSlot(duty.Slot(slot))
	}
	var root duty.Root
	if root.UnmarshalText([]byte(id)) != nil {
		return block{}, badRequest(fmt.Errorf("%.100q is not head, genesis, finalized, a slot or a root", id))
	}
	return v.blockWithRoot(root)
}

// finalized returns the epoch that the node's head has finalised.
func (v View) finalized() duty.Epoch {
	w := v.world
	return w.Source(w.Source(w.epochOf(v.headSlot())))
}

// blockInSlot looks only at the chain that ends in the node's head. So an orphan is gone once the next block is in.
func (v View) blockInSlot(s duty.Slot) (block, error) {
	if b := v.ancestor(s); b.slot == s {
		return b, nil
	}
	return block{}, errNoBlock
}

// blockWithRoot finds any block that the node has imported, an orphan too.
func (v View) blockWithRoot(root duty.Root) (block, error) {
	w := v.world
	head := v.headSlot()
	for back := range min(head+1, rootHistory) {
		b := w.blockOf(head - back)
		if w.rootOn(v.branch(), b) == root && w.importedAt(v.operator, b, never) <= v.at {
			return b, nil
		}
	}
	return block{}, errNoBlock
}

// doubts reports whether the node calls a block optimistic.
func (v View) doubts(b block) bool {
	if v.dialect().doubtsEmptyFinal && !v.world.keepsPayload(b) && b.slot == v.ancestor(v.world.firstSlotOf(v.finalized())).slot {
		return true
	}
	return v.optimistic()
}

func (c *call) sendBlock(b block, data any) error {
	finalized := b.slot <= c.view.world.firstSlotOf(c.view.finalized())
	return sendJSON(c, object{"execution_optimistic": c.view.doubts(b), "finalized": finalized, "data": data})
}

func (s *server) blockRoot(c *call) error {
	b, err := s.namedBlock(c)
	if err != nil {
		return err
	}
	return c.sendBlock(b, object{"root": s.rootAt(c.view, b)})
}

// blockHeader gives a block's true slot, root and parent. The rest is made up, so the header does not hash to the root.
func (s *server) blockHeader(c *call) error {
	b, err := s.namedBlock(c)
	if err != nil {
		return err
	}
	w := c.view.world
	header := duty.Header{
		Slot:      b.slot,
		StateRoot: w.root("state", uint64(b.slot)),
		BodyRoot:  w.root("body", uint64(b.slot)),
	}
	header.Proposer = s.proposerOf(b.slot)
	if b.slot > 0 {
		header.ParentRoot = s.rootAt(c.view, w.canonicalAt(b.slot-1))
	}
	return c.sendBlock(b, object{
		"root":      s.rootAt(c.view, b),
		"canonical": c.view.ancestor(b.slot).slot == b.slot,
		"header":    object{"message": header, "signature": tbls.Signature{}},
	})
}
