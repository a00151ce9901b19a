package wire

import (
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// MaxLeafPartials is how many leanXMSS partials go in one frame. Each has up to 1,600 bytes.
const MaxLeafPartials = 32

// MaxUnusedLeaves is how many leaves one LeafWord names.
const MaxUnusedLeaves = 1024

const (
	tagCoins        byte = 40
	tagLeafPartials byte = 41
	tagLeafRequest  byte = 42
	tagLeafWord     byte = 43
	// TagReserveWord is newer than v0.3.1.
	TagReserveWord byte = 44
)

// Coins are the sender's coin shares for one signing root, at each leaf at which it could sign that.
// With no shares, the frame is only a sign of life.
type Coins struct {
	Instance Instance
	Root     duty.Root
	Shares   []CoinShare
}

// CoinShare is a share of the coin from which one leaf's randomizer follows.
type CoinShare struct {
	Validator duty.ValidatorIndex
	Leaf      uint32
	Share     xmss.Value
}

// LeafPartials are the sender's leanXMSS partials on one message.
type LeafPartials struct {
	Instance Instance
	Message  duty.Message
	Partials []LeafPartial
}

// LeafPartial is a leanXMSS partial for one validator. It names its use, so that a collector can tell a lie from
// a disagreement. No member ever signs for a use because a peer has named it.
type LeafPartial struct {
	Validator  duty.ValidatorIndex
	Leaf       uint32
	Root       duty.Root
	Randomizer xmss.Value
	Share      []byte
}

func (*Coins) tag() byte        { return tagCoins }
func (*LeafPartials) tag() byte { return tagLeafPartials }

func (f *Coins) code(c *coder) {
	f.Instance.code(c)
	c.fixed(f.Root[:])
	list(c, &f.Shares, MaxItems, func(c *coder, s *CoinShare) {
		number(c, &s.Validator)
		number(c, &s.Leaf)
		c.fixed(s.Share[:])
	})
}

func (f *LeafPartials) code(c *coder) {
	f.Instance.code(c)
	codeMessage(c, f.Instance.Kind, &f.Message)
	list(c, &f.Partials, MaxLeafPartials, func(c *coder, p *LeafPartial) {
		number(c, &p.Validator)
		number(c, &p.Leaf)
		c.fixed(p.Root[:])
		c.fixed(p.Randomizer[:])
		c.blob(&p.Share)
	})
}

// LeafRequest asks for a LeafWord on each leanXMSS key that both operators hold, once a slot has begun.
type LeafRequest struct{ Slot duty.Slot }

// LeafWord answers a LeafRequest, for one key.
type LeafWord struct {
	Subject
	slashing.LeafWord
}

// ReserveWord goes with a LeafWord, to a peer that has announced it.
type ReserveWord struct {
	Subject
	slashing.ReserveWord
}

func (*ReserveWord) tag() byte { return TagReserveWord }
func (*LeafRequest) tag() byte { return tagLeafRequest }
func (*LeafWord) tag() byte    { return tagLeafWord }

func (f *LeafRequest) code(c *coder) { number(c, &f.Slot) }

func (f *LeafWord) code(c *coder) {
	f.Subject.code(c)
	number(c, &f.Slot)
	list(c, &f.Unused, MaxUnusedLeaves, number)
}

func (f *ReserveWord) code(c *coder) {
	f.Subject.code(c)
	number(c, &f.Slot)
	list(c, &f.Unused, MaxUnusedLeaves, number)
	list(c, &f.Certified, MaxUnusedLeaves, number)
}
