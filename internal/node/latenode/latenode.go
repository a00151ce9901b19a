// Package latenode gets the slot's block from a fellow whose beacon node has it, and hands it to our own node.
//
// That helps a node whose gossip is late. The node checks the block as any other, and its head event alone moves a vote,
// so nothing that signs depends on this package.
//
// A liar can do little with it. We take a block only from a fellow that we have asked, and only on our node's head. The
// node is told to check the block before it passes it on. We ask no more of a fellow whose block it has refused, or has
// passed over for another. However many fellows ask us, our node serves one block a slot.
package latenode

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Tag is the first byte of a frame about a block for a late node. No other frame starts with it.
const Tag = 0x94

const (
	pieceSize  = 60 << 10 // a link's frame has 64 KiB
	mostPieces = 16
	// MaxBlock is the largest block that is passed on.
	MaxBlock = pieceSize * mostPieces
	// nodeTimeout is how long a node may take to serve or import a block.
	nodeTimeout = 4 * time.Second
)

// Format is that of a frame, after its Tag.
var Format = codec.Define[message]("block for a late node", 1) // a frame on a link, after the byte 0x94

// message asks for a slot's signed block, or else has a piece of its SSZ.
type message struct {
	Slot    duty.Slot `codec:"1,slot"`   // the block's
	Pieces  uint32    `codec:"2,pieces"` // how many the block has, at most 16; 0 in a question
	Place   uint32    `codec:"3,place"`  // of this one, from 0
	Piece   []byte    `codec:"4,piece"`  // up to 60 KiB
	Unknown codec.Unknown
}

func (m message) frame() []byte { return Format.Append([]byte{Tag}, &m) }

// Node is our beacon node. A *beacon.Client is one.
type Node interface {
	// BlockToHandOn returns a signed block that another node could import, of at most so many bytes.
	BlockToHandOn(ctx context.Context, slot duty.Slot, root duty.Root, most int64) ([]byte, error)
	// HandBlock returns once the node has imported or refused what another's BlockToHandOn gave.
	// It sends only a block of that slot and parent.
	HandBlock(ctx context.Context, slot duty.Slot, parent duty.Root, signed []byte) error
}

// Config is how a Courier reaches the fellows. No function may wait.
type Config struct {
	Node  Node
	Knows func(peer cluster.OperatorID) bool // whether it has announced Tag
	Send  func(to cluster.OperatorID, frame []byte)
	Log   *slog.Logger
}

// Courier is one operator's part. It is safe for concurrent use, and no method waits.
type Courier struct {
	Config
	ctx context.Context //nolint:containedctx // the operator's lifetime

	mu       sync.Mutex
	headSlot duty.Slot
	headRoot duty.Root // zero if the node has not said
	asking
	serving
}

// New returns a Courier, whose requests to the node end with ctx.
func New(ctx context.Context, cfg Config) *Courier {
	c := &Courier{Config: cfg, ctx: ctx}
	c.barredUntil, c.failed = map[cluster.OperatorID]duty.Slot{}, map[cluster.OperatorID]bool{}
	return c
}

// Head takes our node's new head.
func (c *Courier) Head(slot duty.Slot, root duty.Root) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.headSlot, c.headRoot = slot, root
	if e := c.errand; e != nil && e.slot <= slot && e.headAt.IsZero() {
		e.headAt = time.Now()
		e.timer.Stop()
	}
}

// Frame takes a frame that begins with Tag.
func (c *Courier) Frame(from cluster.OperatorID, frame []byte) {
	m, err := Format.Decode(frame[1:])
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.Pieces == 0 {
		c.serve(from, m.Slot)
	} else {
		c.takePiece(from, m)
	}
}
