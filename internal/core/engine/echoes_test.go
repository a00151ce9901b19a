package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The honest nodes have three heads in an epoch's first slot. Two liars echo each member's first vote, and fall silent.
func TestTwoLiarsOfSevenThatEchoEachFirstVoteCostNoVote(t *testing.T) {
	tier.Slow(t)
	const s = firstSlot + slotsPerEpoch
	for _, behind := range [][]duty.Slot{{0, 0, 1, 1, 2}, {0, 0, 1, 2, 2}} {
		for turn := range qbft.Round(7) {
			for _, after := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond} {
				t.Run(fmt.Sprint(behind, " from ", turn, " after ", after), func(t *testing.T) {
					n := newChainNetwork(t, 7)
					inTurn := func(k int) *member { return n.members[n.leader(s, 2+turn+qbft.Round(k))] }
					for short := duty.Slot(2); short > 0; short-- {
						n.runTo(s-short+1, -step)
						for k := range behind {
							inTurn(k).headless = behind[k] >= short
						}
					}
					a, b := inTurn(5).Self, inTurn(6).Self
					n.kill(a)
					n.kill(b)
					at := chain.Start(s).Add(n.attestationWait + 2*step + after)
					n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
						if m, ok := f.(*wire.Consensus); ok && (to == a || to == b) && m.Instance.Slot == s && m.Type == qbft.Prepare && m.Round == 1 {
							echo := engine.Received{From: to, Frame: wire.Encode(at, m)}
							n.delayed[at] = append(n.delayed[at], func() { n.post(from, echo) })
						}
						return f
					}
					n.runTo(s+1, -step)
					if _, landed := n.landed[s]; !landed {
						t.Error("the duty was missed")
					}
				})
			}
		}
	}
}
