package startcheck

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestOneLyingNodeThatThreeMembersShareClearsNobody(t *testing.T) {
	onChain(t, func(w *world, key *testpool.Dealt) {
		w.runTo(11)
		for _, node := range []uint32{1, 2, 3} {
			w.ledger.SetFault(node, ledger.Fault{ForkAfter: 11 * 32, Finalizes: true})
		}
		w.write(func() { w.Reshare(key, []id{2, 3, 4, 5}) })
		w.runTo(16)
		w.restart()
		w.expectCleared(key.PublicKey, false)
	})
}

// This is why docs/safety.md must assume that one of a member's two nodes is true. The three hear the same in both worlds,
// and must sign in the first.
func TestMembersWhoseNodesBothLieCannotTellAMoveFromNone(t *testing.T) {
	for _, hasMoved := range []bool{false, true} {
		onChain(t, func(w *world, key *testpool.Dealt) {
			w.runTo(11)
			w.beaconsLieToo.Store(true)
			for _, node := range []uint32{1, 2, 3} {
				w.ledger.SetFault(node, ledger.Fault{ForkAfter: 11 * 32, Finalizes: true})
			}
			w.link(4, false)
			if hasMoved {
				w.write(func() { w.Reshare(key, []id{2, 3, 4, 5}) })
			}
			w.runTo(16)
			w.restart()
			w.expectCleared(key.PublicKey, true)
		})
	}
}

func (w *world) witnessesOf(operator id) func(duty.ChainSpec) []beacon.Witness {
	return func(spec duty.ChainSpec) []beacon.Witness {
		if w.beaconsLieToo.Load() {
			return w.ledger.Witnesses(uint32(operator))(spec)
		}
		return w.ledger.Witnesses(ledger.Faultless)(spec)
	}
}
