package duty

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// defaultGasLimit is what Ethereum's clients vote for since Fulu.
const defaultGasLimit = 60_000_000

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
	// Builder has the validators register with builders, and take their blinded blocks.
	// It and GasLimit count only if a threshold of a committee's members set them alike.
	Builder  bool   `yaml:"builder,omitempty"`
	GasLimit uint64 `yaml:"gas_limit,omitempty"`
}

// ProposerConfig is what one validator wants of its blocks.
type ProposerConfig struct {
	Key          tbls.PublicKey
	FeeRecipient Address
	Graffiti     Graffiti
	Builder      bool
	GasLimit     uint64
}

// For returns a validator's proposer configuration.
func (p Preferences) For(key tbls.PublicKey, feeRecipient Address) ProposerConfig {
	graffiti, own := p.GraffitiOf[key]
	if !own && p.Graffiti != nil {
		graffiti = *p.Graffiti
	}
	return ProposerConfig{key, feeRecipient, graffiti, p.Builder, cmp.Or(p.GasLimit, defaultGasLimit)}
}
