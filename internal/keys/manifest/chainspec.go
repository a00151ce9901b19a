package manifest

import (
	"encoding/hex"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var fingerprintFormat = codec.Define[fingerprinted]("chain spec fingerprint", 1) // the first 12 bytes of its digest are what people compare

// fingerprinted is all that a person confirms about a network.
type fingerprinted struct {
	Network duty.Network   `codec:"1,network"`    // the chain
	Spec    duty.ChainSpec `codec:"2,chain_spec"` // its chain spec
}

// Fingerprint returns a short name for a network with its chain spec, which people can compare by any route.
func Fingerprint(network duty.Network, spec duty.ChainSpec) string {
	digest := Hash(fingerprintFormat, fingerprinted{network, spec})
	return hex.EncodeToString(digest[:12])
}

func checkConfirmedSpec(spec duty.ChainSpec) error {
	if spec.IsZero() {
		return nil
	}
	return spec.Check()
}

// CheckSameSpec returns an error if an operator and a pool have confirmed different chain specs for their network.
func CheckSameSpec(r OperatorRecord, d PoolDefinition) error {
	if !r.ChainSpec().Contradicts(d.SpecWithGenesis(r.ChainSpec().GenesisTime)) {
		return nil
	}
	return fmt.Errorf("operator %s has chain spec %s and pool %s has %s, so a beacon node has misled one of them: "+
		"find out which with `splitkey chain-spec show`",
		r.Name, Fingerprint(r.Network, r.ChainSpec()), d.Name, Fingerprint(d.Network, d.ChainSpec))
}
