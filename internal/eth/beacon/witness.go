package beacon

import (
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has a node's word on the execution chain, against which a pool's log and its claims are proved.

// Witness is one beacon node. Past is one.
type Witness interface {
	// FinalSlot returns the last slot up to which the chain's payloads are final.
	FinalSlot(context.Context) (duty.Slot, error)
	// ValidPayload returns the latest payload that the block of a slot, AtHead or AtFinal shows to be valid and the chain's.
	ValidPayload(context.Context, duty.Slot) (ValidPayload, error)
	// HasValidated reports whether the payload that a block has bid for is known to be valid too.
	HasValidated(context.Context, ValidPayload) bool
}

// AtFinal stands for the slot of a node's finalised block. The payload that this block vouches for is final.
const AtFinal = AtHead - 1

// Witnesses returns the client's nodes, the best first.
func (c *Client) Witnesses() (all []Witness) {
	for _, past := range c.Pasts() {
		all = append(all, past)
	}
	return all
}

// ValidPayload is an execution block that a node has validated, and that its chain has.
type ValidPayload struct {
	Slot  duty.Slot // of the beacon block that shows this
	Block duty.Root // under Gloas, its root
	Hash  duty.Root
	Bid   duty.Root // under Gloas, the payload that this beacon block has bid for. See HasValidated
}

// ValidPayload returns the latest payload that the block of a slot vouches for. An unverified block gives none.
//
// Under Gloas that is the one on which the bid builds. The bid's own may never be revealed, and so nobody may have
// checked it: a builder can bid with the hash of a header that has any state root.
func (p Past) ValidPayload(ctx context.Context, slot duty.Slot) (ValidPayload, error) {
	ctx, cancel := blameless(ctx)
	defer cancel()
	if err := p.client.admit(ctx, p.node); err != nil {
		return ValidPayload{}, err
	}
	id := stateID(slot)
	if slot == AtFinal {
		id = finalizedID
	} else if present := p.client.presentSlot(); !p.node.hasOwnPayload(present) && (slot == AtHead || !p.node.hasOwnPayload(slot)) {
		// Such a block is as valid as its payload, so one request will do.
		read, err := p.node.rawBody(ctx, id, slot)
		if err == nil && read.isOptimistic {
			return ValidPayload{}, fmt.Errorf("beacon node %s: %w", p.node.name, errOptimistic)
		}
		return ValidPayload{Slot: read.slot, Hash: read.Payload}, err
	}
	block, err := p.node.readHeader(ctx, id)
	if err != nil {
		return ValidPayload{}, markNoHistory(err)
	}
	var read bodyAnswer
	if slot == AtFinal { // only the head can settle that this block is valid, and has: see excuses
		read, err = p.node.rawBody(ctx, block.Root.String(), block.Slot)
	} else {
		read.Body, err = p.Body(ctx, block)
	}
	if read.Bid != nil {
		return ValidPayload{block.Slot, block.Root, read.Bid.Parent, read.Bid.Payload}, err
	}
	return ValidPayload{Slot: block.Slot, Hash: read.Payload}, err
}

// HasValidated reports whether the node has imported the payload that a block has bid for, and is not optimistic about it.
// Asked by slot, Lighthouse says whether its head is optimistic, whatever the payload is. By root, Teku says that of the
// payload before, and so does Nimbus of an invalid one. So the node must also have announced a valid head with this payload.
func (p Past) HasValidated(ctx context.Context, block ValidPayload) bool {
	if announced, _ := p.node.verified.withRoot(block.Block); !announced.isExecuted {
		return false
	}
	ctx, cancel := blameless(ctx)
	defer cancel()
	answer, _, err := p.node.call(ctx, request{path: "/eth/v1/beacon/execution_payload_envelopes/" + block.Block.String(), limit: maxPastBlock})
	if err != nil {
		return false
	}
	envelope, err := parseData[struct {
		Message struct {
			Payload struct {
				Hash duty.Root `json:"block_hash"`
			}
		}
	}](answer)
	return err == nil && envelope.Message.Payload.Hash == block.Bid
}

// FinalSlot returns the last slot up to which the chain's payloads are final. Under Gloas, the finalised block's own is not.
func (p Past) FinalSlot(ctx context.Context) (duty.Slot, error) {
	ctx, cancel := blameless(ctx)
	defer cancel()
	if err := p.client.admit(ctx, p.node); err != nil {
		return 0, err
	}
	block, err := p.node.readHeader(ctx, finalizedID)
	if err == nil && block.Slot > 0 && p.Chain().RulesAt(block.Slot).SeparatePayload {
		block.Slot--
	}
	return block.Slot, err
}

// blameless turns a context's deadline into a cancellation, which does not count against a node's health.
func blameless(ctx context.Context) (context.Context, context.CancelFunc) {
	asking, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, cancel)
	return asking, func() { stop(); cancel() }
}

// On returns a new client of the same nodes, after a Require.
func (c *Client) On(network duty.Network, spec duty.ChainSpec) *Client {
	other := &Client{seams: c.seams}
	other.wall.Store(c.wall.Load())
	var nodes []*node
	for _, n := range c.nodes() {
		twin := newNode(n.id, n.address, other)
		twin.http, twin.verified = n.http, n.verified
		nodes = append(nodes, twin)
	}
	other.nodeList.Store(&nodes)
	other.Require(network, spec)
	return other
}
