package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Operator 1's partials fail their check. That is a lie only if it claims the root and the share that we go by.
func TestABadPartialIsALieOnlyOnOurOwnBasis(t *testing.T) {
	for name, c := range map[string]struct {
		basis func(root duty.Root, share tbls.PublicKey) wire.Basis
		lied  bool
	}{
		"ours":            {wire.BasisOf, true},
		"another fork":    {func(_ duty.Root, s tbls.PublicKey) wire.Basis { return wire.BasisOf(duty.Root{1}, s) }, false},
		"another sharing": {func(r duty.Root, _ tbls.PublicKey) wire.Basis { return wire.BasisOf(r, tbls.PublicKey{1}) }, false},
		"version 9":       {func(duty.Root, tbls.PublicKey) wire.Basis { return wire.Basis{} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4)
			n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
				if p, ok := f.(*wire.Partials); ok && from == 1 {
					s := &p.Signatures[0]
					v := n.keys.Cluster.Validator(s.Validator)
					s.Point, s.Basis = tbls.Point{0x40}, c.basis(chain.SigningRoot(p.Message), v.Shares[v.X(from)-1])
				}
				return f
			}
			n.expectLanded("xxxx")
			n.runTo(firstSlot+4, time.Second)
			if lies := n.members[2].duties.Peers(nil)[1].Lies; (lies > 0) != c.lied {
				t.Errorf("operator 2 counts %d lies", lies)
			}
		})
	}
}
