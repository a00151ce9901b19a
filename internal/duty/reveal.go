package duty

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

var revealTraits = traits{
	name:         "reveal",
	domain:       randaoDomain,
	phase:        proposing,
	parseMessage: parseReveal,
	onlyMessage:  func(c *Chain, d Duty, _ Wishes) Message { return Reveal{c.EpochOf(d.Slot)} },
}

// Reveal is a proposer's RANDAO reveal. It has one possible value and cannot be
// slashed, so it needs partial signatures but no consensus.
type Reveal struct{ Epoch Epoch }

// Kind implements Message.
func (Reveal) Kind() Kind { return KindReveal }

// Root implements Message.
func (r Reveal) Root() Root { return leaf(r.Epoch) }

// SignedIn implements Message.
func (r Reveal) SignedIn(*Chain) Epoch { return r.Epoch }

// Bytes implements Message.
func (r Reveal) Bytes() []byte { return binary.LittleEndian.AppendUint64(nil, uint64(r.Epoch)) }

// Check implements Message.
func (r Reveal) Check(c *Chain, d Duty) error {
	return cmp.Or(differs("kind", r.Kind(), d.Kind), differs("epoch", r.Epoch, c.EpochOf(d.Slot)))
}

func parseReveal(b []byte) (Message, error) {
	if len(b) != 8 {
		return nil, fmt.Errorf("an epoch has 8 bytes, not %d", len(b))
	}
	return Reveal{Epoch(binary.LittleEndian.Uint64(b))}, nil
}
