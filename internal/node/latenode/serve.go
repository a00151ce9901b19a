package latenode

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// mostServed is how many bytes of blocks we send in a slot, after which no further fellow gets one.
	// They share our uplink with our votes.
	mostServed = 1 << 20
	// restSlots is how long our node is not asked again, once it has had no block that another node could import.
	restSlots = 8
)

// serving is our part as the fellow that has the block.
type serving struct {
	parcel    *parcel
	restUntil duty.Slot
}

// parcel is one slot's block, and those who have asked for it.
type parcel struct {
	slot   duty.Slot
	frames [][]byte // nil until the node has served it
	askers []cluster.OperatorID
	done   int // how many of those have been dealt with
	sent   int // bytes
}

func (c *Courier) serve(to cluster.OperatorID, slot duty.Slot) {
	if slot != c.headSlot || c.headRoot == (duty.Root{}) || slot < c.restUntil {
		return
	}
	if c.parcel == nil || c.parcel.slot != slot {
		c.parcel = &parcel{slot: slot}
		go c.read(c.parcel, c.headRoot)
	}
	if p := c.parcel; !slices.Contains(p.askers, to) {
		p.askers = append(p.askers, to)
		c.deliver(p)
	}
}

func (c *Courier) read(p *parcel, root duty.Root) {
	ctx, cancel := context.WithTimeout(c.ctx, nodeTimeout)
	defer cancel()
	signed, err := c.Node.BlockToHandOn(ctx, p.slot, root, MaxBlock)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.Log.Debug("we have no block for a fellow's late node", "slot", p.slot, "error", err)
		c.restUntil = p.slot + restSlots
		return
	}
	pieces := slices.Collect(slices.Chunk(signed, pieceSize))
	for place, piece := range pieces {
		p.frames = append(p.frames, message{Slot: p.slot, Pieces: uint32(len(pieces)), Place: uint32(place), Piece: piece}.frame())
	}
	c.deliver(p)
}

func (c *Courier) deliver(p *parcel) {
	for ; p.frames != nil && p.done < len(p.askers) && p.sent < mostServed; p.done++ {
		for _, frame := range p.frames {
			c.Send(p.askers[p.done], frame)
			p.sent += len(frame)
		}
	}
}
