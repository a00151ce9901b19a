package beacon

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// This file has the questions about past blocks, for a pool's accounts.

const (
	// longestPause is how many empty slots in a row we believe. Beyond that, the node lacks the blocks.
	longestPause = 1024
	// maxPastBlock has room for a block without its payload: the largest slashing, or Izar's attestations.
	maxPastBlock = 32 << 20
)

// Span is a stretch of a node's chain. Its blocks are linked by their parents' roots.
type Span struct {
	Before Header   // the last block before the stretch; zero if that begins with genesis
	Blocks []Header // oldest first
	After  Header   // the first block after it
}

// Blocks returns the chain from the slot first up to, but not including, the slot end. The head must be in end, or later.
//
// A 404 does not tell an empty slot from a block that the node lacks. So slots serve only to find some later block,
// and its parents give the rest.
func (p Past) Blocks(ctx context.Context, first, end duty.Slot) (span Span, _ error) {
	block, err := p.firstFrom(ctx, end)
	for err == nil && block.Slot >= first {
		if block.Slot >= end {
			span.After = block
		} else {
			span.Blocks = append(span.Blocks, block)
		}
		if block.Slot == 0 {
			block = Header{}
			break
		}
		child := block
		if block, err = p.node.readHeader(ctx, child.Parent.String()); err == nil && block.Slot >= child.Slot {
			err = fmt.Errorf("beacon node %s: its block of slot %d has a parent of slot %d", p.node.name, child.Slot, block.Slot)
		}
	}
	span.Before = block
	slices.Reverse(span.Blocks)
	return span, markNoHistory(err)
}

func (p Past) firstFrom(ctx context.Context, first duty.Slot) (block Header, err error) {
	for slot := first; slot <= first+longestPause; slot++ {
		if block, err = p.node.readHeader(ctx, fmt.Sprint(slot)); !refusedWith(err, http.StatusNotFound) {
			break
		}
	}
	return block, err
}

// Body is what a block says of those whom it pays.
type Body struct {
	Graffiti duty.Graffiti
	Payload  duty.Root   // the execution block's hash
	Bid      *WinningBid // from Gloas on
	SyncBits []byte      // one for each seat of the sync committee, the lowest first; until Izar
}

// WinningBid is the bid in a block.
type WinningBid struct {
	Payload      duty.Root    `json:"block_hash"`
	Parent       duty.Root    `json:"parent_block_hash"`
	FeeRecipient duty.Address `json:"fee_recipient"`
	Builder      uint64       `json:"builder_index,string"`
	Gwei         uint64       `json:"value,string"`             // which the chain takes from the builder's stake
	PaymentGwei  uint64       `json:"execution_payment,string"` // which the builder only promises
	IsSigned     bool         `json:"-"`                        // a self-built block's is not
}

// Body reads a block. It asks for a form without the payload, which a node would have to fetch from its execution node.
func (p Past) Body(ctx context.Context, block Header) (Body, error) {
	read, err := p.node.rawBody(ctx, block.Root.String(), block.Slot)
	if err == nil && read.isOptimistic && !p.node.hasVerified(ctx, block.Root) {
		return Body{}, fmt.Errorf("beacon node %s: %w", p.node.name, errOptimistic)
	}
	return read.Body, err
}

// rawBody reads a block, which must be of a slot unless that is AtHead. Its answer is not judged.
// A block in SSZ does not say whether it is optimistic, but its header has.
func (n *node) rawBody(ctx context.Context, id string, slot duty.Slot) (bodyAnswer, error) {
	rules := n.owner.chain.Load().RulesAt(slot)
	if slot == AtHead {
		rules = n.owner.chain.Load().RulesAt(n.owner.presentSlot())
	}
	r, parse := request{path: "/eth/v2/beacon/blocks/" + id, limit: maxPastBlock}, parseBody
	switch {
	case rules.HashBased:
		r.accept, parse = contentSSZ, parseIzarBody
	case !rules.SeparatePayload:
		r.path = "/eth/v1/beacon/blinded_blocks/" + id
	}
	answer, _, err := n.call(ctx, r)
	if err != nil {
		return bodyAnswer{}, markNoHistory(err)
	}
	read, err := parse(answer)
	if err == nil && (slot != AtHead && read.slot != slot || read.Payload == duty.Root{} || (read.Bid != nil) != rules.SeparatePayload) {
		err = errors.New("the answer is another block, or names no payload")
	}
	if err != nil {
		return bodyAnswer{}, n.failed(r, err)
	}
	return read, nil
}

type bodyAnswer struct {
	Body
	slot         duty.Slot
	isOptimistic bool
}

func parseBody(answer []byte) (bodyAnswer, error) {
	signed, isOptimistic, err := unwrap[struct {
		Message struct {
			Slot duty.Slot `json:"slot,string"`
			Body struct {
				Graffiti duty.Root
				Sync     struct {
					Bits string `json:"sync_committee_bits"`
				} `json:"sync_aggregate"`
				Header struct {
					Hash duty.Root `json:"block_hash"`
				} `json:"execution_payload_header"`
				Bid struct {
					Message   *WinningBid
					Signature string
				} `json:"signed_execution_payload_bid"`
			}
		}
	}](answer)
	if err != nil {
		return bodyAnswer{}, err
	}
	read := signed.Message.Body
	bits, err := hex.DecodeString(strings.TrimPrefix(read.Sync.Bits, "0x"))
	body := Body{duty.Graffiti(read.Graffiti), read.Header.Hash, read.Bid.Message, bits}
	if body.Bid != nil {
		body.Payload = body.Bid.Payload
		body.Bid.IsSigned = strings.TrimRight(read.Bid.Signature, "0") != "0xc" // the point at infinity
	}
	return bodyAnswer{body, signed.Message.Slot, isOptimistic}, err
}

func parseIzarBody(answer []byte) (bodyAnswer, error) {
	var signed izar.Signed[izar.BeaconBlock]
	if err := heze.Wrap(&signed).UnmarshalSSZ(answer); err != nil {
		return bodyAnswer{}, err
	}
	block := signed.Message
	read := block.Body.SignedExecutionPayloadBid.Message
	bid := &WinningBid{
		Payload: duty.Root(read.BlockHash), Parent: duty.Root(read.ParentBlockHash), FeeRecipient: duty.Address(read.FeeRecipient),
		Builder: uint64(read.BuilderIndex), Gwei: uint64(read.Value), PaymentGwei: uint64(read.ExecutionPayment),
		IsSigned: block.Body.SignedExecutionPayloadBid.Signature != izar.Signature{},
	}
	return bodyAnswer{Body: Body{duty.Graffiti(block.Body.Graffiti), bid.Payload, bid, nil}, slot: duty.Slot(block.Slot)}, nil
}
