package beacon

import (
	"context"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// headID names a node's head block in a request.
const headID = "head"

// Header is a block's place in the chain.
type Header struct {
	Slot     duty.Slot
	Root     duty.Root
	Parent   duty.Root
	Proposer duty.ValidatorIndex
}

// readHeader returns the header of a block, which is named by headID or by its root.
func (n *node) readHeader(ctx context.Context, id string) (Header, error) {
	r := request{path: "/eth/v1/beacon/headers/" + id}
	answer, err := callForData[struct {
		Root   duty.Root
		Header struct {
			Message struct {
				Slot     duty.Slot           `json:"slot,string"`
				Proposer duty.ValidatorIndex `json:"proposer_index,string"`
				Parent   duty.Root           `json:"parent_root"`
			}
		}
	}](ctx, n, r)
	if err != nil {
		return Header{}, err
	}
	block := answer.Header.Message
	switch {
	case answer.Root == duty.Root{}:
		return Header{}, n.failed(r, errNoData)
	case block.Slot > maxSlot:
		return Header{}, n.failed(r, errors.New("the slot is out of range"))
	case id != headID && id != answer.Root.String():
		return Header{}, n.failed(r, errors.New("the answer is the header of another block"))
	}
	return Header{Slot: block.Slot, Root: answer.Root, Parent: block.Parent, Proposer: block.Proposer}, nil
}
