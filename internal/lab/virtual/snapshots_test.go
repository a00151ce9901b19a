package virtual_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Member 1 stands still with its memory, as a snapshot does, once a block has a move. Its twin carries on, hands over,
// and ends. The snapshot then resumes with no limit, beside two members from older images. The execution nodes of all
// three have gone back with them, and all who know better are off.
func TestAResumedSnapshotAndTwoOldImagesDoNotSignBesideTheirSuccessors(t *testing.T) {
	t.Parallel()
	const taken, resumed = 8, 32
	options := virtual.Options{
		Scenario: fmt.Sprintf("{operators: 8, validators: 1, slots_per_epoch: 4, slots: 56, proposal_share: 0.5, "+
			"events: [{at: %d, for: %d, who: {ids: [1]}, do: twin}]}", taken, resumed-taken-1),
		Committee: firstFour, Allow: mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		restore := takeImages(n, 2, 3)
		first := n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
		n.RunTo(taken - 0.01)
		n.Operator(1).Pause()
		n.RunTo(resumed)
		expectVotes(n, true, first+1, n.Epoch(), 0)
		expectLimits(n, 0, 1)

		killAll(n, 2, 3, 4, 5, 6, 7, 8)
		restore()
		from := n.Epoch()
		for _, o := range n.Operators(1, 2, 3) {
			n.Ledger.SetFault(o.ID, ledger.Fault{StuckAt: n.Slot(1)})
		}
		n.Operator(1).Resume()
		startAll(n, 2, 3)
		runEpochs(n, 5)
		expectVotes(n, false, from, n.Epoch(), 0)
	})
}
