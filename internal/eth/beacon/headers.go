package beacon

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// These name a node's head block, and its finalised one, in a request.
const headID, finalizedID = "head", "finalized"

// Header is a block's place in the chain.
type Header struct {
	Slot     duty.Slot
	Root     duty.Root
	Parent   duty.Root
	Proposer duty.ValidatorIndex

	isRechecked bool // by [History.Recheck]
	standsIn    bool // the chain's state gives its slot to one of our validators, who has not proposed it
}

const headersPath = "/eth/v1/beacon/headers/"

type headerAnswer struct {
	Root   duty.Root
	Header struct {
		Message struct {
			Slot     duty.Slot           `json:"slot,string"`
			Proposer duty.ValidatorIndex `json:"proposer_index,string"`
			Parent   duty.Root           `json:"parent_root"`
		}
	}
}

func (a headerAnswer) header() Header {
	block := a.Header.Message
	return Header{Slot: block.Slot, Root: a.Root, Parent: block.Parent, Proposer: block.Proposer}
}

func (a headerAnswer) block() duty.Root { return a.Root }

// check fails unless the answer can be that to a request for a block.
func (a headerAnswer) check(id string) error {
	switch block := a.header(); {
	case a.Root == duty.Root{}:
		return errNoData
	case block.Slot > maxSlot:
		return errors.New("the slot is out of range")
	case id != headID && id != finalizedID && id != a.Root.String() && id != fmt.Sprint(block.Slot):
		return errors.New("the answer is the header of another block")
	}
	return nil
}

// readHeader returns the header of a block, which is named by headID, its slot or its root.
func (n *node) readHeader(ctx context.Context, id string) (Header, error) {
	r := request{path: headersPath + id}
	answer, err := callForData[headerAnswer](ctx, n, r)
	if err != nil {
		return Header{}, err
	}
	if err := answer.check(id); err != nil {
		return Header{}, n.failed(r, err)
	}
	return answer.header(), nil
}

// longestHistory bounds a walk back from the head, in slots. A node may name a head as far ahead as it likes.
const longestHistory = 256

// History reads the latest blocks of the chain. It asks for each block's header once, and serves one goroutine.
//
// History follows the blocks' parents back from the head. To ask by slot would take as many requests,
// and a 404 would not tell an empty slot from a node that trails, or a proxy that refuses.
type History struct {
	client *Client
	known  map[duty.Root]Header // the blocks of the last answer
}

// History returns a History that has read nothing yet.
func (c *Client) History() *History { return &History{client: c} }

// Since returns the chain that ends in the head, newest first. The last block returned is the latest one that is
// in the slot first, or before it. Only the best node is asked, since nobody waits for the answer.
func (h *History) Since(ctx context.Context, first duty.Slot) ([]Header, error) {
	n := h.client.preferred()
	if err := h.client.admit(ctx, n); err != nil {
		return nil, err
	}
	block, err := n.readHeader(ctx, headID)
	if err != nil {
		return nil, err
	}
	if block.Slot > first+longestHistory {
		return nil, fmt.Errorf("beacon node %s: its head, of slot %d, is far ahead of our clock", n.name, block.Slot)
	}
	blocks := []Header{block}
	for block.Slot > first {
		parent, known := h.known[block.Parent]
		if !known {
			parent, err = n.readHeader(ctx, block.Parent.String())
			if err != nil {
				return nil, err
			}
		}
		if parent.Slot >= block.Slot {
			return nil, fmt.Errorf("beacon node %s: its block of slot %d has a parent of slot %d",
				n.name, block.Slot, parent.Slot)
		}
		block = parent
		blocks = append(blocks, block)
	}
	h.known = make(map[duty.Root]Header, len(blocks))
	for _, b := range blocks {
		h.known[b.Root] = b
	}
	return blocks, nil
}
