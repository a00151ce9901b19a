package virtual_test

import (
	"net/http"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestNoStopIsFreeBesideAMemberWhoseNodeRefusesItsVotes(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 22, slots_per_epoch: 4, validators: 8, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		expectStopAdvice(n, 4.8, 6, true)
		mend := n.Operator(4).Nodes[0].Use(answerWith("pool/attestations", http.StatusInternalServerError, "{}"))
		expectStopAdvice(n, 9.8, 14, false)
		mend()
		expectStopAdvice(n, 18.8, 21, true)
	})
}
