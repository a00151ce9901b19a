package duty

import (
	"bytes"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// Graffiti is the text that a proposer leaves in its block.
type Graffiti [32]byte

// MarshalText writes the text.
func (g Graffiti) MarshalText() ([]byte, error) { return bytes.TrimRight(g[:], "\x00"), nil }

// UnmarshalText reads text that fits.
func (g *Graffiti) UnmarshalText(text []byte) error {
	if len(text) > len(g) {
		return fmt.Errorf("the graffiti %q has %d bytes; shorten it to %d", text, len(text), len(g))
	}
	*g = Graffiti{}
	copy(g[:], text)
	return nil
}

// Preferences is an operator's say in its validators' blocks.
type Preferences struct {
	Graffiti   *Graffiti                   `yaml:"graffiti,omitempty"`
	GraffitiOf map[tbls.PublicKey]Graffiti `yaml:"graffiti_of,omitempty"`
}

// ProposerConfig is what one validator wants of its blocks.
type ProposerConfig struct {
	Key          tbls.PublicKey
	FeeRecipient Address
	Graffiti     Graffiti
	Builder      bool
	Builders     BuilderList
	MinBidGwei   uint64
	BlockDelay   time.Duration
	GasLimit     uint64 // 0 if the pool has set none: see Chain.GasLimitFor
	Since        Epoch  // from which the pool has wanted this
}

// BuilderPause is for how many epochs after a change of policy a validator takes no builder's block. We cannot see whom
// a builder pays. A relay hears of the change during the first of these epochs, and tells its builders during the next.
const BuilderPause = 2

// For returns a validator's proposer configuration for an epoch, given the policy that holds in that epoch.
func (p Preferences) For(key tbls.PublicKey, inForce PolicyChange, epoch Epoch) ProposerConfig {
	policy := inForce.Policy
	graffiti, own := p.GraffitiOf[key]
	if !own && p.Graffiti != nil {
		graffiti = *p.Graffiti
	}
	if policy.Graffiti != "" {
		graffiti = Graffiti{}
		copy(graffiti[:], policy.Graffiti)
	}
	buildersKnow := inForce.From == 0 || epoch >= inForce.From+BuilderPause
	return ProposerConfig{
		Key:          key,
		FeeRecipient: policy.FeeRecipient,
		Graffiti:     graffiti,
		Builder:      policy.Builder && buildersKnow,
		Builders:     policy.Builders,
		MinBidGwei:   policy.MinBidGwei,
		BlockDelay:   policy.BlockDelay,
		GasLimit:     policy.GasLimit,
		Since:        inForce.From,
	}
}
