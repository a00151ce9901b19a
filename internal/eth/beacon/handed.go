package beacon

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/electra"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file takes another proposer's block from one node, and gives it to another whose gossip is late.

var (
	// ErrOtherBlock says that a block was not sent to the node, since it is not the one that was wanted.
	ErrOtherBlock = errors.New("it is no block of that slot on our node's head")
	errHasBlobs   = errors.New("before Gloas, a node takes no block without its blobs")
)

// BlockToHandOn returns the SSZ of a signed block, unless another node could not import that alone.
func (c *Client) BlockToHandOn(ctx context.Context, slot duty.Slot, root duty.Root, most int64) ([]byte, error) {
	chain, err := c.Chain(ctx)
	if err != nil {
		return nil, err
	}
	n, r := c.preferred(), request{path: "/eth/v2/beacon/blocks/" + root.String(), accept: contentSSZ, limit: most, forFellow: true}
	signed, header, err := n.call(ctx, r)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(header.Get("Content-Type"), contentSSZ) {
		return nil, n.failed(r, errors.New("the answer is no SSZ"))
	}
	if !chain.RulesAt(slot).SeparatePayload {
		_, err = withoutBlobs(signed)
	}
	return signed, err
}

// HandBlock publishes a block that a fellow's node has served, which nobody has checked. By default Prysm would pass it
// on before it looks at it, and its peers would blame it for a false one.
func (c *Client) HandBlock(ctx context.Context, slot duty.Slot, parent duty.Root, signed []byte) error {
	chain, err := c.Chain(ctx)
	if err != nil {
		return err
	}
	if !isChildOf(signed, slot, parent) {
		return ErrOtherBlock
	}
	r := request{
		path: "/eth/v2/beacon/blocks?broadcast_validation=gossip", body: signed,
		contentType: contentSSZ, fork: chain.ForkAt(chain.EpochOf(slot)).Name, forFellow: true,
	}
	if !chain.RulesAt(slot).SeparatePayload {
		r.path = "/eth/v2/beacon/blocks?broadcast_validation=consensus" // a Prysm from before Gloas checks nothing for less
		contents, err := withoutBlobs(signed)
		if err != nil {
			return err
		}
		if r.body, err = contents.MarshalSSZ(); err != nil {
			return err
		}
	}
	if err := c.preferred().post(ctx, r); err != nil && !saysItHas(err) {
		return err
	}
	return nil
}

// isChildOf reads what the signed blocks of all forks begin with: the block's offset, and there its slot, proposer and parent.
func isChildOf(signed []byte, slot duty.Slot, parent duty.Root) bool {
	var offset uint32
	var start struct {
		Slot     duty.Slot
		Proposer duty.ValidatorIndex
		Parent   duty.Root
	}
	if _, err := binary.Decode(signed, binary.LittleEndian, &offset); err != nil || uint64(offset) > uint64(len(signed)) {
		return false
	}
	_, err := binary.Decode(signed[offset:], binary.LittleEndian, &start)
	return err == nil && start.Slot == slot && start.Parent == parent
}

// withoutBlobs returns a signed block from before Gloas in the form in which it is published.
func withoutBlobs(signed []byte) (*fulu.SignedBlockContents, error) {
	block := new(electra.SignedBeaconBlock)
	if err := block.UnmarshalSSZ(signed); err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	if len(block.Message.Body.BlobKZGCommitments) > 0 {
		return nil, errHasBlobs
	}
	return &fulu.SignedBlockContents{SignedBlock: block}, nil
}
