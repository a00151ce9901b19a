package beacon

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file takes another proposer's block from one node, and gives it to another whose gossip is late.

const offsetSize = 4 // in SSZ

var (
	// ErrOtherBlock says that a block was not sent to the node, since it is not the one that was wanted.
	ErrOtherBlock = errors.New("it is no block of that slot on our node's head")
	// ErrBadBlock says that the block itself is at fault. Any other failure may be the node's.
	ErrBadBlock = errors.New("the block is not valid")
	// ErrIgnoredBlock says that the node has not imported the block. It may be false, or have come by gossip just now.
	ErrIgnoredBlock = errors.New("the node has accepted the block, but not imported it")

	errHasBlobs = errors.New("before Gloas, a node takes no block without its blobs")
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
		err = checkNoBlobs(signed)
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
		if err := checkNoBlobs(signed); err != nil {
			return fmt.Errorf("%w: %w", ErrBadBlock, err)
		}
		r.body = asContents(signed)
	}
	switch status, err := c.preferred().publish(ctx, r); {
	case saysItHas(err):
		return nil
	case status == http.StatusBadRequest:
		return fmt.Errorf("%w: %w", ErrBadBlock, err)
	case status == http.StatusAccepted:
		return ErrIgnoredBlock
	default:
		return err
	}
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

// checkNoBlobs reads only the offsets that lead to the commitments of a signed block from before Gloas. To parse the
// whole block takes milliseconds, in the slot's busiest moment, and the node will do that anyway.
func checkNoBlobs(signed []byte) error {
	const (
		bodyOffsetAt  = 8 + 8 + 32 + 32 // in a block: after its slot, proposer, parent and state
		firstOffsetAt = 96 + 72 + 32    // in a body: after its reveal, eth1 data and graffiti
	)
	isWhole := true
	offsetAt := func(at int64) int64 {
		if isWhole = isWhole && at >= 0 && at+offsetSize <= int64(len(signed)); !isWhole {
			return 0
		}
		return int64(binary.LittleEndian.Uint32(signed[at:]))
	}
	block := offsetAt(0)
	body := block + offsetAt(block+bodyOffsetAt)
	fixedEnd := body + offsetAt(body+firstOffsetAt)
	commitments, requests := offsetAt(fixedEnd-2*offsetSize), offsetAt(fixedEnd-offsetSize) // the body's last two fields
	switch {
	case !isWhole:
		return errors.New("the block is cut short")
	case commitments != requests:
		return errHasBlobs
	}
	return nil
}

// asContents returns a signed block from before Gloas as it is published: with no proofs and no blobs.
func asContents(signed []byte) []byte {
	const start = 3 * offsetSize
	contents := make([]byte, 0, start+len(signed))
	for _, offset := range []int{start, start + len(signed), start + len(signed)} {
		contents = binary.LittleEndian.AppendUint32(contents, uint32(offset))
	}
	return append(contents, signed...)
}
