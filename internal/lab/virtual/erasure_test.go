package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// A member looks at the chain at each deadline, and proofs end with their epoch. Here the last look of an epoch leaves too
// little of it for a question to arrive, as on a busy machine that has many proofs to check.
func TestOldSharesAreErasedAlthoughAnEpochsLastLookComesTooLate(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{operators: 4, validators: 1, slots_per_epoch: 2, slots: 16, slot_ms: 2000, deadline_ms: 1980, " +
			"ethereum_times: false, proposal_share: 0, network: {rtt_ms: [[60]]}}",
		Allow: mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(refreshAll)
		n.RunTo(15)
		for i, o := range n.Operators(1, 2, 3, 4) {
			if len(o.Shares().Replaced()) > 0 {
				n.T.Errorf("operator %d has kept its old share", i+1)
			}
		}
	})
}
