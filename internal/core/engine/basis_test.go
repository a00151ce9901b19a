package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/signing"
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
		"none":            {func(duty.Root, tbls.PublicKey) wire.Basis { return wire.Basis{} }, false},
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

// Two members sign before they hear of a fork. One is a collector, and hears of it before the third partial comes.
func TestAForkThatIsLearntBetweenTwoPartialsMakesNoLiar(t *testing.T) {
	const s = firstSlot + 1
	g := newGloasNetwork(t, 4, firstSlot+4*slotsPerEpoch)
	g.runTo(s, -step)
	early := g.collectors(s)
	learnt := chain.Start(s).Add(time.Second)
	g.delayed[learnt] = append(g.delayed[learnt], func() {
		g.chain.SetForks([]duty.Fork{{Name: duty.Fulu, Version: [4]byte{7}}})
	})
	g.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		m, ok := f.(*wire.Consensus)
		if !ok || m.Type != qbft.Commit && m.Type != qbft.Decided || slices.Contains(early, to) || !g.now.Before(learnt) {
			return f
		}
		late := engine.Received{From: from, Frame: wire.Encode(learnt, m)}
		g.delayed[learnt] = append(g.delayed[learnt], func() { g.post(to, late) })
		return nil
	}
	checked := false
	g.intercept = func(m *member, action engine.Action) bool {
		switch a := action.(type) {
		case engine.Caught:
			t.Errorf("operator %d says that operator %d has lied", m.Self, a.Peer)
		case signing.Combine:
			checked = checked || a.Duty.Slot == s
		}
		return g.serve(m, action)
	}
	if g.runTo(s+1, -step); !checked {
		t.Error("no partial was checked")
	}
}

// Operator 1 names no basis, and sends only bad partials. It can be no liar, but must not pass for present.
func TestBadPartialsWithNoBasisCountAsNone(t *testing.T) {
	n := newNetwork(t, 4)
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if p, ok := f.(*wire.Partials); ok && from == 1 {
			p.Signatures[0].Point, p.Signatures[0].Basis = tbls.Point{0x40}, wire.Basis{}
		}
		return f
	}
	n.expectLanded("xxxxxxxxxxxx")
	n.runTo(firstSlot+12, time.Second)
	for id := cluster.OperatorID(2); id <= 4; id++ {
		if stats := n.members[id].duties.Peers(nil)[1]; stats.Late < 3 || stats.Lies > 0 {
			t.Errorf("operator %d has %+v for it, want it late in most of the 6 duties that it has collected", id, stats)
		}
	}
}
