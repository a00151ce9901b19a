package wire

import "github.com/splitkey/splitkey/internal/eth/duty"

// Offer tells the other members what the block of the sender's own beacon node would earn.
type Offer struct {
	Instance Instance
	duty.Offer
}

func (*Offer) tag() byte { return tagOffer }

func (f *Offer) code(c *coder) {
	f.Instance.code(c)
	number(c, &f.Gwei)
	c.flag(&f.SelfBuilt)
}
