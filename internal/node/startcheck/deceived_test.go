package startcheck

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestOneLyingNodeThatThreeMembersShareClearsNobody(t *testing.T) {
	known.Bug(t, "S1342", `cleared: true`)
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
