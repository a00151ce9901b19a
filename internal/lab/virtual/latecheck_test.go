package virtual_test

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The key runs nowhere else. Member 4 is away until the others have voted twice, and member 1 dies as it returns.
func TestAMemberThatComesLateToACheckKnowsItsCommitteesVotes(t *testing.T) {
	t.Parallel()
	stuck := func(n *virtual.Network, o *virtual.Operator) func() {
		n.Ledger.SetFault(o.ID, ledger.Fault{StuckAt: n.Slot(int(n.Now()))})
		return func() { n.Ledger.SetFault(o.ID, ledger.Fault{}) }
	}
	for name, c := range map[string]struct {
		beforeFirst duty.Epoch
		away        func(*virtual.Network, *virtual.Operator) (back func())
	}{
		"its execution node is stuck":      {1, stuck},
		"that, before the switch is final": {3, stuck},
		"both of its nodes are": {1, func(n *virtual.Network, o *virtual.Operator) func() {
			o.Nodes[0].Stop()
			back := stuck(n, o)
			return func() { o.Nodes[0].Start(); back() }
		}},
		"it is paused": {1, func(_ *virtual.Network, o *virtual.Operator) func() {
			o.Pause()
			return o.Resume
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, oneImport(), func(n *virtual.Network) {
				n.RunTo(0.7)
				first := n.Pool.DieAtSwitch(importWith(keyOnTheChain(n), duty.Watermark{}))
				runInto(n, first-c.beforeFirst, 0.5)
				back := c.away(n, n.Operator(4))
				runInto(n, first+4, 0.5)
				expectVotes(n, true, first+2, first+4, 1)
				n.Operator(1).Kill()
				back()
				runInto(n, first+9, 0.5)
				if expectVotes(n, true, first+7, first+9, 1); strings.Contains(n.Operator(4).Log(), "DOPPELGANGER") {
					n.T.Error("member 4 has called its committee a doppelganger")
				}
			})
		})
	}
}

func TestBothStatusesNameAHistoryWhoseImportAReorgHasDropped(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		n.Pool.Do(importWith(secret, duty.Watermark{}))
		runEpochs(n, 3)
		ahead := n.Epoch() + 500
		n.Pool.DieAtSwitch(importWith(secret, duty.Watermark{Target: ahead}))
		n.RunTo(n.Now() + 2)
		if n.Ledger.Reorg(100, true); n.Pool.Log().Validator(manifest.ImportID(secret.PublicKey())).NextGeneration() != 1 {
			n.T.Fatal("the reorg has not dropped the import")
		}
		runEpochs(n, 3)
		for _, v := range summary(n).Validators {
			if v.PublicKey == secret.PublicKey() && (v.FromEpoch != ahead || v.HeldUntil != ahead) {
				n.T.Errorf("the key is held until epoch %d, and the pool says %+v", ahead, v)
			}
		}
		expectPoolsCases(n, "held_by_history", 4)
		expectIzarConcern(n, 1, "held_by_history")
	})
}
