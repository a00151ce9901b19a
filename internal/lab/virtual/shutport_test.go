package virtual_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Member 1 believes that its port is open, and so keeps no lines. Then the port shuts, and member 2 comes back behind
// NAT. Member 4 is dead, so every duty needs the link between those two.
func TestAPortThatShutsIsNoticedOnceALinkFails(t *testing.T) {
	t.Parallel()
	virtual.Run(t, aCommitteeAndSpares(2, 20), func(n *virtual.Network) {
		n.RunTo(1.8)
		n.Operator(1).SetNAT(true)
		n.Operator(2).Kill()
		n.Operator(2).SetNAT(true)
		n.RunFor(time.Second)
		n.Operator(2).Start()
		n.RunTo(9.8)
		expectLinks(n, 1, n.Operator(1))
		n.Operator(4).Kill()
		n.ExpectAllLanded(10, 20)
	})
}
