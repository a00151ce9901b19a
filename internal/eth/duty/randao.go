package duty

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

var randaoRevealTraits = traits{
	name:         "reveal",
	domain:       randaoDomain,
	phase:        proposing,
	parseMessage: parseRandaoReveal,
	onlyMessage:  func(c *Chain, d Duty, _ ProposerConfig) Message { return RandaoReveal{c.EpochOf(d.Slot)} },
}

// An early reveal is the same signature, made in the slot before. Duty.Slot is when it is made.
var earlyRevealTraits = traits{
	name:         "early reveal",
	domain:       randaoDomain,
	phase:        closing,
	parseMessage: parseRandaoReveal,
	onlyMessage:  func(c *Chain, d Duty, _ ProposerConfig) Message { return RandaoReveal{c.EpochOf(d.Slot + 1)} },
}

// EarlyReveals returns the duties that prepare a slot's proposals, given that slot's duties.
func EarlyReveals(issued []Duty) (early []Duty) {
	for _, d := range issued {
		if d.Kind == KindProposal {
			d.Slot--
			early = append(early, d.As(KindEarlyReveal))
		}
	}
	return early
}

// RandaoReveal is a proposer's RANDAO reveal. It has one possible value and cannot be
// slashed, so it needs partial signatures but no consensus.
type RandaoReveal struct{ Epoch Epoch }

// Kind implements Message.
func (RandaoReveal) Kind() Kind { return KindRandaoReveal }

// Root implements Message.
func (r RandaoReveal) Root() Root { return leaf(r.Epoch) }

// SignedIn implements Message.
func (r RandaoReveal) SignedIn(*Chain) Epoch { return r.Epoch }

// Bytes implements Message.
func (r RandaoReveal) Bytes() []byte { return binary.LittleEndian.AppendUint64(nil, uint64(r.Epoch)) }

// Check implements Message.
func (r RandaoReveal) Check(c *Chain, d Duty) error {
	if d.Kind == KindEarlyReveal {
		return differs("epoch", r.Epoch, c.EpochOf(d.Slot+1))
	}
	return cmp.Or(differs("kind", r.Kind(), d.Kind), differs("epoch", r.Epoch, c.EpochOf(d.Slot)))
}

func parseRandaoReveal(b []byte) (Message, error) {
	if len(b) != 8 {
		return nil, fmt.Errorf("an epoch has 8 bytes, not %d", len(b))
	}
	return RandaoReveal{Epoch(binary.LittleEndian.Uint64(b))}, nil
}
