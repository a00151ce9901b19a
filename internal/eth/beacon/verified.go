package beacon

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file is the one judge of what a node says while it calls itself optimistic. The model is in model/proofs.
//
// From Gloas on, a block is valid once the payload that it builds on is. Grandine then takes the block's own payload in, and
// calls itself optimistic until that is executed. So such an answer counts if the block that it rests on is verified. That
// block is known by its root, since a slot may have two. Nothing here excuses an answer about a payload itself.

// verifiedBlock is a block that a node has shown to be valid.
type verifiedBlock struct {
	slot       duty.Slot
	root       duty.Root
	isExecuted bool // its own payload is valid too
}

// verifiedBlocks has a node's latest ones. All clients of the node share it.
type verifiedBlocks struct {
	mu     sync.Mutex
	blocks []verifiedBlock // oldest first
}

const mostVerifiedBlocks = 64

func (v *verifiedBlocks) note(block verifiedBlock) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if at := slices.IndexFunc(v.blocks, func(b verifiedBlock) bool { return b.root == block.root }); at >= 0 {
		v.blocks[at].isExecuted = v.blocks[at].isExecuted || block.isExecuted
		return
	}
	v.blocks = append(v.blocks[max(len(v.blocks)+1-mostVerifiedBlocks, 0):], block)
}

func (v *verifiedBlocks) find(fits func(verifiedBlock) bool) (_ verifiedBlock, found bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, block := range slices.Backward(v.blocks) {
		if fits(block) {
			return block, true
		}
	}
	return verifiedBlock{}, false
}

func (v *verifiedBlocks) withRoot(root duty.Root) (_ verifiedBlock, found bool) {
	return v.find(func(b verifiedBlock) bool { return b.root == root })
}

// noteHead takes a head that a node has announced, and returns it as far as it is verified.
func (n *node) noteHead(ctx context.Context, h head) head {
	if h.Block == (duty.Root{}) {
		return h
	}
	if h.Optimistic && n.isPresent(h.Slot) {
		ctx, end := n.owner.briefly(ctx) // the stream waits
		defer end()
		if h.Optimistic = !n.hasVerified(ctx, h.Block); h.payload == payloadFull {
			h.payload = payloadEmpty // the node announces the block again once its payload is valid
		}
	}
	if !h.Optimistic {
		n.verified.note(verifiedBlock{h.Slot, h.Block, h.payload == payloadFull || !n.hasOwnPayload(h.Slot)})
	}
	return h
}

// hasOwnPayload reports whether a slot's payload comes apart from its block.
func (n *node) hasOwnPayload(slot duty.Slot) bool {
	chain := n.owner.chain.Load()
	return chain != nil && chain.RulesAt(slot).SeparatePayload
}

// isPresent reports whether a slot is under way, and has such a payload. What we sign in later slots rests on that payload.
func (n *node) isPresent(slot duty.Slot) bool {
	return n.hasOwnPayload(slot) && slot == n.owner.presentSlot()
}

func (c *Client) presentSlot() (present duty.Slot) {
	if chain := c.chain.Load(); chain != nil {
		present, _ = chain.SlotAt((*c.wall.Load())())
	}
	return present
}

// excuses reports whether an optimistic answer counts. It rests on a block, or on the head's chain if it names none.
func (n *node) excuses(ctx context.Context, r request, block duty.Root) bool {
	switch {
	case !n.hasOwnPayload(n.owner.presentSlot()):
		return false
	case strings.Contains(r.path, "/"+finalizedID):
		// Nimbus calls a finalised block optimistic if its payload never came. A valid head descends from it, and so settles that.
		head, isOptimistic, err := n.rawHeader(ctx, headID)
		return err == nil && (!isOptimistic || n.isVerified(ctx, head))
	case block != duty.Root{}:
		return n.hasVerified(ctx, block)
	}
	return n.isOnlyExecuting(ctx, n.owner.presentSlot())
}

// isOnlyExecuting reports whether a node's head is of a slot that is under way, and only its payload can be in doubt.
func (n *node) isOnlyExecuting(ctx context.Context, slot duty.Slot) bool {
	if !n.isPresent(slot) {
		return false
	}
	head, _, err := n.rawHeader(ctx, headID)
	return err == nil && head.Slot == slot && n.isVerified(ctx, head)
}

// hasVerified is isVerified for a block's root.
func (n *node) hasVerified(ctx context.Context, root duty.Root) bool {
	if known, found := n.verified.withRoot(root); found {
		return n.hasOwnPayload(known.slot)
	}
	block, _, err := n.rawHeader(ctx, root.String())
	return err == nil && n.isVerified(ctx, block)
}

// isVerified reports whether a block that a node calls optimistic builds on a payload that the node has validated.
func (n *node) isVerified(ctx context.Context, block Header) bool {
	if !n.hasOwnPayload(block.Slot) {
		return false
	}
	if _, found := n.verified.withRoot(block.Root); found {
		return true
	}
	parent, found := n.verified.withRoot(block.Parent)
	if !found || !parent.isExecuted && !n.passesOver(ctx, block, parent) {
		return false
	}
	n.verified.note(verifiedBlock{slot: block.Slot, root: block.Root})
	return true
}

// passesOver reports whether a block builds on the same payload as its parent does, as it must if the parent's never came.
func (n *node) passesOver(ctx context.Context, block Header, parent verifiedBlock) bool {
	ctx, cancel := blameless(ctx)
	defer cancel()
	its, err := n.rawBody(ctx, block.Root.String(), block.Slot)
	if err != nil {
		return false
	}
	parents, err := n.rawBody(ctx, parent.root.String(), parent.slot)
	return err == nil && its.Bid != nil && parents.Bid != nil && its.Bid.Parent == parents.Bid.Parent
}

// checkVotedHead fails if a vote names a rival of the block whose payload a node awaits, and the node has not verified the
// rival. A vote does not say whether it is optimistic, and the node may be back on the first block when we ask how it is.
func (n *node) checkVotedHead(ctx context.Context, vote duty.Attestation) error {
	_, isKnown := n.verified.withRoot(vote.Head)
	_, hasBlock := n.verified.find(func(b verifiedBlock) bool { return b.slot == vote.Slot })
	if isKnown || !hasBlock || !n.hasOwnPayload(vote.Slot) {
		return nil
	}
	_, err := n.readHeader(ctx, vote.Head.String())
	return err
}

// restsOnBlock is the data of an answer that names the block that it is about.
type restsOnBlock interface{ block() duty.Root }

// judged returns the data in the body of a node's answer, unless the node may doubt what that rests on.
func judged[T any](ctx context.Context, n *node, r request, body []byte) (none T, _ error) {
	data, isOptimistic, err := unwrap[T](body)
	if isOptimistic {
		var block duty.Root
		if named, ok := any(data).(restsOnBlock); ok {
			block = named.block()
		}
		if err != nil || !n.excuses(ctx, r, block) {
			err = errOptimistic
		}
	}
	if err != nil {
		return none, n.failed(r, err)
	}
	return data, nil
}

// rawHeader is readHeader for the judge. Its answer is not judged, and to go without one says nothing against the node.
func (n *node) rawHeader(ctx context.Context, id string) (_ Header, isOptimistic bool, _ error) {
	ctx, cancel := blameless(ctx)
	defer cancel()
	body, _, err := n.callOnce(ctx, request{path: headersPath + id})
	if err == nil {
		err = sparsejson.Check(body, sparsejson.Objects)
	}
	if err != nil {
		return Header{}, false, err
	}
	answer, isOptimistic, err := unwrap[headerAnswer](body)
	if err == nil {
		err = answer.check(id)
	}
	return answer.header(), isOptimistic, err
}
